# A rider's own character and vehicle left its view

**Found by** an independent model tester of recorded runs. A group entered a district, and a handler teleported
it within that district before the gateway's holder topics arrived there.

**Cause.** The new shard reported the group through a cell topic, and then its removal from that cell. The mirror
removed roots that the gateway follows by id.

**Fix.** A root whose holder topic is pending at that shard stays, without a source, as after a snapshot that
lacks it. The topic's answer or a `LocateReply` decides.

**Test.** `DistrictTest.CharacterStaysInViewIfItLeavesTheCellsBeforeItsHolderTopicIsReady`.

**Cost.** Others on that gateway see the group at its old position for up to a round trip.
