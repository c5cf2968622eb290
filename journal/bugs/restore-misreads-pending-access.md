# A restore to a time lost bans that were in transit

- **Found by** an independent model tester of the operator's procedures.
- **Symptom.** A later ban was lifted by an `unban` that was pending at the restored time, or was not kept if it was
  pending at the end of the backup, or if an outbox still had an older copy of the character.
- **Cause.** The restore read the last copy of each character in shard order, and no messages.
- **Fix.** It reads each character's current copy, and applies its pending commands with the game's own rule. A pending
  grant that a kept restriction follows becomes that restriction.
- **Rejected.** Deleting the pending grant, which leaves its operation without an outcome.
- **Tests.** `pending_grant_lifts_kept_restriction.js`, `restore_drops_pending_ban.js` and
  `restore_reads_ban_from_outbox.js` in `fixed/`.
- **Cost.** One pass over the messages per restored state.
- **Found by a model tester of the fix.** A pending ban outlived its replaced `unban`. It is now replaced too
  (`fixed/backup/restore_revives_lifted_pending_ban.js`).
