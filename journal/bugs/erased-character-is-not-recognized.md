# A restore or a rebuilt history did not recognize an erased character

- **Found by** independent model testers of backups and of leads.
- **Symptom.** A restore abandoned an erasure in progress, and a rebuilt history had an erased user's chat again.
- **Cause.** A line matched only through the account's key, which the erasure deletes first.
- **Fix.** A listed character without a key matches by its id.
- **Test.** `fixed/erasure/restore_abandons_pending_erasure.js` and
  `fixed/erasure/rebuilt_history_restores_erased_chat.js`.
