# A repair freed the key of an order whose money it kept

- **Found by** an independent model tester of the console's keys.
- **Symptom.** Shard 0 lost the console's action, shard 1 had applied its mint, and the repeated request minted again.
- **Cause.** The restore rolled back every operation above the service character's sequence.
- **Fix.** A staff command whose message has arrived keeps its result and its key. If it was pending, its result is
  `UNKNOWN`.
- **Test.** `fixed/backup/repair_frees_key_of_kept_order.js`.
- **Cost.** An `invoke` is still rolled back, because its script's messages and loans don't name its action.
