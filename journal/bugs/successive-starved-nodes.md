# Successive starved nodes were replaced after 2, 6 and 18 s

- **Found by** a model review of [the replacement of starved processes](starved-processes.md).
- **Cause.** The backoff assumed that the work starves each of its owners, also if the machines did.
- **Fix.** A replaced node rejoins without that work. If every node that was replaced during a hold is still late 3 s after the latest
  takeover, the work was not the cause, and the hold does not apply. Each such takeover needs another node that stays late, so they can't loop.
- **Also.** A hold now shrinks only with the time in which no node with work waits for a CPU. It had shrunk while the leader waited for an
  unstarved successor, so `TakeoversBecomeRareIfTheStarvationFollowsThePlayer` measured 17.4 s for the third hold. That test again requires
  2, 6 and 18 s, and no heartbeat timeout.
- **Rejected.** Ending the backoff after a few calm seconds: periodic long work would lose two owners each time.
- **Test.** `StarvationTest.SuccessiveNodesAreEachReplacedWithinFiveSeconds`.
- **Cost.** None. If a replaced node exits or recovers, the holds apply as before.
