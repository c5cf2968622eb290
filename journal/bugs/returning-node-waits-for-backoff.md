# A returning node waited for the leader's backoff

**Found by** an independent model tester of the known bugs.

**How it showed.** After 42 s without nodes, a node that reached only the followers served 24 s later; after
75 s, 126 s later.

**Cause.** A leader without nodes could not tell a cut from an outage, so it rotated with a backoff of up to
5 minutes.

**Fix.** The probe of [leader-without-gateways.md](leader-without-gateways.md). It transfers nothing while the
nodes are down, so it needs no backoff, and repeats every 1.5 s.

**Test.** `StaysWhileTheyAreDownAndTransfersWhenTheyReturnToAFollower` in `simulator/leader_without_peers`.

**Cost.** None beyond that probe.
