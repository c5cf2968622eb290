# A second restore invented withdrawals

**Found by.** An independent model tester of the operator's tools.

**Symptom.** After a restore to too early a time, whose backup continued in the same directory, a
restore to the right time removed an account from the allowlist and deleted a member.

**Cause.** The newest chain counted as the future of the cut, whatever its log id.

**Fix.** Files are grouped by log id. The cut is compared with the end of its own cluster, and a
later cluster's first file with its last.

**Test.** `RestoredAccessTest.ClusterFromAnEarlierCutWithdrawsNothing`.
`KeepsTheWithdrawalsWithinALaterCluster` guards the other direction.

**Rejected options.** Ignoring other log ids would lift the real bans of the intermediate city.

**Cost.** Two more replays for each later cluster. It also lost the removals between a restore and that
city's first backup; see [removal-before-first-backup.md](removal-before-first-backup.md).

**Mistake.** At first a later cluster's bans counted only from its first file on, which an
independent model tester of this fix found. They now all count, also one that this cluster inherited
and the older one lifted (`KeepsABanFromBeforeTheFirstFileOfALaterCluster`).
