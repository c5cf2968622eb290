# A second restore reinstated a lifted ban

**Found by.** An independent model tester of the log and backup fixes.

**Symptom.** After a restore to between a ban and its unban, a restore to after the unban banned the player.

**Cause.** Every ban of a later cluster counted, also an inherited one.

**Fix.** A ban does not count if it is the account's last ban or unban in the later staff log, and the
restored staff log has that operation.

**Test.** `tests/system/reproductions/fixed/backup/second_restore_reinstates_lifted_ban.js`.

**Cost.** The restore reads the console's copy in each file of a later cluster's last chain.

**Limits.** An inherited ban that the staff log lacks still counts. An unlogged unban and ban with the logged
expiry count as the logged ban.
