# A recovery account vanished from `status`

- **Found by** an independent model tester of districts.
- **Symptom.** After a handler in another district had read it, no shard listed its goods.
- **Cause.** Only the shard that opened the account knew what it was.
- **Fix.** A sealed group says that it is a recovery account, and its destination lists it too.
- **Tests.** `tests/system/reproductions/fixed/console/recovery_account_unlisted.js`.
- **Cost.** One field of `SealedGroup`, under rules 4.
