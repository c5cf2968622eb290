# A gateway never found a replica's replacement

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** A paused replica was replaced at its address, and resumed. Once the replacement led, a
  gateway had no leader.
- **Cause.** `LogLink` kept its connection to the replaced process.
- **Fix.** Without a leader, it redials each replica 3 s after its answer. A dial in progress is left alone,
  so a slow handshake completes.
- **Test.** `fixed/replicas/replaced_process_keeps_gateway.js`, which failed before.
- **Cost.** One handshake per peer and replica every 3 s while a shard has no leader.
