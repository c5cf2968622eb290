# A search showed fields from before their migration

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** After an edit from dollars to cents, a purchase cost 5 instead of 500.
- **Cause.** The public section was read with the new definition, whatever its version.
- **Fix.** A handler that reads the `fields` of such an entry waits for that migration.
- **Regression.** At first the search itself waited. A model tester of the fix showed that one failed migration then blocked
  every search near its object (`fixed/handlers/failed_migration_blocks_searches`).
- **Tests.** `fixed/handlers/search_shows_unmigrated_fields`.
- **Cost.** If the migration fails, those handlers wait until it is corrected, like queries.
- **Second regression,** by a model tester of the clients. Only `__index` waited, so returning, copying or iterating the entry lost its
  `fields`. Every raw read of the table now waits too (`fixed/handlers/unmigrated_search_entry_loses_fields`).
