# An order applied again after a former console database was put back

- **Found by** an independent model tester of the console's keys.
- **Symptom.** A lost database replaced the one that had succeeded it, and a repeated key of the successor minted again.
- **Cause.** A database looked for other databases only until its own first key.
- **Fix.** Each process looks before its first new key. Another database counts if its service character is newer, or
  has acted since its recorded gap.
- **Test.** `fixed/console/former_database_repeats_order.js`.
- **Cost.** After each start of the console, the first new key needs shard 0 and a pass over the city's keys.
