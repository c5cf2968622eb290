# One unreadable file stopped a continuous backup and every restore

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a run as another user, the backup exited at each start.
- **Cause.** A failed `open` did not count as damage of that file.
- **Fix.** It does if the file's permissions are the cause.
- **Test.** `fixed/backup/unreadable_file_stops_backup.js`.
