# An order applied again after the console's database was deleted

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** A repeated key minted again, and `status` had no problem.
- **Cause.** A new database has a new service character, whose action sequence shows no gap.
- **Fix.** Until it has accepted a key, a database looks for the service characters of other databases in the city's
  keys, and records a gap for each. Unknown keys are then refused until an administrator acknowledges it.
- **Failed attempts.** The first version looked only until the first action. An erasure sends actions by itself, and so
  ended the search before it had begun.
- **Test.** `fixed/console/k4_deleted_console_database_repeats_order.js`,
  `fixed/console/erasure_hides_deleted_console_database.js`.
- **Cost.** A console with a new directory needs one acknowledgement per former database. Its first key needs shard 0.
