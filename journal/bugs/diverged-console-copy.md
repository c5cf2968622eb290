# A restore preferred a diverged console database

- **Found by** an independent model tester of the backup fixes, as a regression of them.
- **Symptom.** An idempotency key applied twice.
- **Cause.** A later copy counted as a continuation if its highest operation id was no lower.
- **Fix.** It must have the earlier copy's last operation, with its time.
- **Tests.** `tests/system/reproductions/fixed/backup/restore_imports_diverged_console_copy.js`.
- **Cost.** None.
