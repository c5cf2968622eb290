# A frame linked the own character to an object that the view lacked

**Found by** an independent model tester of the game rules: a handler teleported a player to a distant vehicle
and coupled them.

**Cause.** The gateway subscribed to the vehicle in the round that also sent the link.

**Fix.** The client's frames wait for the holder topic of a missing member, as they do for a
[divided group](uncoupled-member-left-view.md).

**Test.** `DistrictTest.LinkToADistantRootArrivesWithThatRoot`.

**Cost.** That client gets no frame for a round trip, and at least one slot.
