# A client read a channel's events from just before its join

**Found by** a model developer reading the code. A client that resumed from position 0 reproduced it.

**Cause.** The gateway allowed 250 ms between the clocks of the join and of the event, for every event.

**Fix.** That allowance applies only to an event that was provably saved after the view first had the membership.
Any other event with a time before the join is withheld, with the gap flag if it may have followed the join.

**Test.** `EventViewTest.RewindingClientGetsNothingFromJustBeforeItJoined`.

**Cost.** Joining a busy channel can raise the gap flag although nothing was lost. The order is still that of two
world clocks, so it is only as exact as they agree.
