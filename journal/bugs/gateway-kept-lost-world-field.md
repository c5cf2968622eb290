# A gateway kept a lost world field

- **Found by** an independent model tester of the log.
- **Symptom.** After a forced recovery, new logins got the lost value, and no later one.
- **Cause.** The gateway only merged, and the world clock had gone back.
- **Fix.** It replaces the fields of a shard with each message, and a recovery skips the lost versions.
- **Test.** `ClientWorldFieldsTest.ForcedRecoveryReplacesALostValue` and
  `fixed/replicas/gateway_keeps_lost_world_field.js`.
