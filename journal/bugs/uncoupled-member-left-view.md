# A member that uncoupled at a border left its partner's view

**Found by** the long audit; an independent model tester of known bugs reproduced it with 200 ms of delay
on the feed of the partner's shard.

**Cause.** The late feed's copy of the character still had the link, and the member already had a copy from
its new shard. Every link between copies of different feeds counted as a conflict. Since a client's own
character never waited, the other copy was removed.

**Fix.** A copy without links and with no lower tick has every common step, so it is no conflict. For a true
conflict in the client's own group, its frames wait until the holder topics have brought all members. Holding
back only the character would pair a new inventory with an old tick. The removal remains only where that wait
has no bound: the character's shard is stalled, or both copies are in transit.

**A wrong first version** compared only the ticks. The outdated member then advanced while the newer one,
still linked to it, waited, which the checker's rule for P11 forbids.

**Tests.** `DistrictTest.MemberThatUncouplesAndCrossesStaysInViewWhileTheOwnFeedIsLate` and
`OwnMemberStaysInViewWhileItHasACopyFromALateFeed`.

**Cost.** In a true conflict the client gets no frame for the feeds' difference in lag, or for about 1 s if
the late feed has stalled.
