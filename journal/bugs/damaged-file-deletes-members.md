# A damaged newest file deleted every member

**Found by.** An independent model tester of the leads.

**Symptom.** One changed byte in a file that the restored time did not need left the console without
members.

**Cause.** The restore deleted them on purpose, because their tokens might have been revoked in that
file.

**Fix.** Tokens are now invalid in any case, so the restore falls back to the previous intact file.

**Test.** `RestoredAccessTest.ReadsTheMembersBeforeADamagedNewestFile`.

**Cost.** None.
