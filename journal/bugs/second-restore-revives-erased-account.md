# A second restore registered an erased account again

- **Found by** an independent model tester of backups.
- **Symptom.** It came back with its name and the reason of its ban.
- **Cause.** A later ban was dropped only if the erasure followed the end of the whole backup directory.
- **Fix.** It is dropped if the erasure follows the latest possible time of that ban.
- **Test.** `fixed/erasure/second_restore_revives_erased_account.js`.
