# Tests with a time limit failed under the load of other tests

- **Found by:** an independent model reader of the tests, and by runs of CI.
- **Symptom:** `RehearsalTest.ChecksSmokeScenarioWithTwoShares...` failed under ASan and TSan with inputs left after its 2 s drain; in the first, the median commit took 1.7 s. The tests of P7, P8, P9 and P21, the package's smoke run and `return_from_busy_stash --stall` have such limits too. Two monitoring tests read the leader's metrics just after finding the leader, which can change in between.
- **Cause:** ctest ran them beside up to 14 other tests, many of which start a cluster.
- **Fix:** They have the label `timing`. `make test` runs those first, with six cores each. No limit changed. The monitoring tests check the page that has proved to be the leader's.
- **Rejected:** `RUN_SERIAL` for each would add over 10 minutes to CI.
- **No change:** `P2P26WipedReplicaDoesNotElectALaggingReplica` was suspected of needing a fixed leader. It does not: with one replica dead, the other two both have every commit, and both are then killed.
