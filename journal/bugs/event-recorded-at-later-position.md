# A fatal hit was recorded at the hospital

- **Found by** an independent model tester of the console.
- **Symptom.** `on_incapacitation` teleported the victim, and the scene of the attack lacked the `damage` entry.
- **Cause.** An event without an area got its actor's position after the whole batch. Whether the actor is a player was
  read then too, when it may have left the shard.
- **Fix.** The extractor reads both before the transaction's first operation.
- **Test.** `fixed/history/kill_is_recorded_at_hospital.js`
- **Cost.** An event that a handler emits after it has teleported its actor is recorded at the origin, since events have
  no order among the operations.
