# Draining nodes exited at their first false takeover

**Found by** an independent model tester of the log. All nodes had had `SIGTERM` and served on. After a cut of 0.7 s they all
exited, 95 s early, and the city had no node.

**Cause.** Any closure of the session ended a draining node. So did 3 s without an answer of a leader.

**Fix.** It exits only when `SessionClosed.is_drained` is set, after 100 s, or on a second signal. Otherwise it opens a new
session, which the coordinator ends at once if another node can serve.

**Tests.** `LongWorkTest.DrainingNodesServeOnAfterATimeout`. `DrainingNodeExitsWhenNoLeaderAnswers` asserted the second early exit,
and became `DrainingNodeWithoutALeaderExitsAtTheDrainTimeout`.

**Cost.** A node that is stopped after its replicas takes 100 s or a second signal to exit, instead of 3 s.
