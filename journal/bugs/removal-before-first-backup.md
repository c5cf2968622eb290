# A restore undid removals that preceded a restored city's first backup

**Found by.** The model that fixed [second-restore-removes-access.md](second-restore-removes-access.md), as a cost of that fix.

**Symptom.** Restore, revoke a member or remove an account from the allowlist, continue the backup in the
same directory, and restore a time of the older city: the member and the account are back.

**Cause.** A later cluster's baseline was its first file, in which a withdrawn grant looks like one that
its cut never had.

**Fix.** That file's staff log has the withdrawals after its last `restore` entry. Their targets join the
baseline, so the cluster's last file decides. This covers narrowed scopes too.

**Test.** `RestoredAccessTest.KeepsLoggedWithdrawalsFromBeforeTheFirstFileOfALaterCluster`. The two
`IgnoresLoggedWithdrawals...` tests guard against invented withdrawals.

**Cost.** One more read of each later cluster's first file.

**Second fix.** The staff log lacks the commands of a client with a privileged token, and a backup from another
machine has no staff log. For the same reason, a lifted ban came back if a later cluster had inherited it. `Access`
now records a removal, and a restore marks each ban and removal that it inherits with its time. Those that are
marked at or before the restored time don't count. The tests are `RestoredAccessTest.*Unlogged*`. Every restore now
visits all characters once. Rejected: a time from the command itself, since the rules have no wall clock.
