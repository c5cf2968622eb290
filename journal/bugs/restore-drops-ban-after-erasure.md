# A restore dropped the ban of a user who had registered again

- **Found by** an independent model tester of backups.
- **Symptom.** A restore to a time before an erasure printed that it kept the new user's ban, and that user could log
  in.
- **Cause.** The ban went to the former character, whose key the erasure then removed.
- **Fix.** `reconcile_users` applies the erasures before the restore compares or registers anything. Only a ban
  registers an account, since a removal from the allowlist would bring an erased name back.
- **Test.** `fixed/users/restore_drops_ban_after_erasure.js`.
