# A history from before 0.5.0 had other totals than the city

- **Found by** a model's review of 0.5.0; it was a known issue.
- **Symptom.** `create` plus `mint` minus `delete` lacked the starting cash and items.
- **Cause.** Earlier releases wrote no entry for what the log itself creates, and those records are trimmed.
- **Fix.** After the migration, once its state has reached the database's cursors, the console records the difference as
  one `transfer.mint`. It does nothing if the history has a gap.
- **Rejected.** An entry per object: old entries lack the contents and types from which to derive what each had at its
  creation.
- **Test.** `OperationsFixtureTest.MigratedHistoryHasTheTotalsOfTheCity`, on the files of each release. That of 0.5.0
  must get no such entry.
- **Cost.** One scan of the transfers, during which the console's state waits.
