# A gateway kept the state of lost records

- **Found by** an independent model tester of sessions.
- **Symptom.** With several shards, a session whose login was lost hung, and new logins timed out until a gateway restart.
- **Cause.** `MergedStore` ignored the recovered copy for its lower epoch.
- **Fix.** When the leader's term shows a recovery, the store drops that shard's copies before its snapshot. The session
  then ended as `token_rejected`; a login that the gateway has verified before now ends as `expired`.
- **Test.** `EventsTest.GatewayDropsTheStateThatAForcedRecoveryLost`.
- **Cost.** One snapshot per subscriber and recovery.
