# An older copy of the console's database forgets idempotency keys

- **Found by** reading the code, and then reproduced.
- **Symptom.** After `console/` was replaced by an earlier copy, a repeated `mint` of 100 paid 200 in all.
- **Cause.** The keys are only in that database; [idempotency-keys.md](../idempotency-keys.md) has the reason.
- **Still open.** No fix can tell a forgotten key from a new one, since the log has neither. The console can see that
  the service character's sequence is ahead of its rows, but could then only refuse every key, for ever: keys never
  expire. `nimbara restore` is not affected, since it restores the keys together with the world.
- **Tests.** `open/old_console_database_repeats_order.js`.
