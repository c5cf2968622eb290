# A gateway kept a lost definition

- **Found by** an independent model tester of the clients.
- **Symptom.** After a forced recovery had lost two edits, the gateway ignored the next one, and admitted a user who was
  not on the allowlist.
- **Cause.** It ignored every version below the highest that it had seen.
- **Fix.** The first definition from shard 0 after its recovery replaces any other.
- **Test.** `fixed/replicas/gateway_keeps_lost_definition.js`.
