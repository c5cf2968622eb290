# Two nodes on slow links blocked input without a bound

- **Found by** an independent model tester of the fixes to failover.
- **Symptom.** With two of three nodes at 1 kB/s, input had waited 37 s when the run ended; 0.3.0 waited 4.2 s.
- **Cause.** The [fix for slow links](slow-link-takeovers.md) suspended the progress timeout while most nodes were
  receiving, on the guess that the leader's uplink was then the cause. One node that keeps up disproves that.
- **Fix.** The timeout is suspended only while all nodes are receiving.
- **Tests.** `FailureTest.ReceivingMajorityIsTakenOverWhileOneNodeKeepsUp`.
  `NodesAreKeptWhileMostOfThemAreReceiving` asserted the fault, and now has all nodes receiving.
- **Cost.** On a congested uplink, a node that needs 3 s more than the fastest one is taken over.
