# A restore revived a member that a replacement database had revoked

- **Found by** an independent model tester of the backup fixes, as a regression of them.
- **Cause.** Only ids above the previous restore's counted, and a new database starts at 1.
- **Fix.** Every withdrawal of such a database counts.
- **Tests.** `tests/system/reproductions/fixed/backup/restore_revives_member_of_new_database.js`.
- **Cost.** None.
