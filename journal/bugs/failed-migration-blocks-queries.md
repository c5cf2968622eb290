# One failed migration blocks the queries of its type

- **Found** before this entry was written; its finder is not recorded.
- **Symptom.** A migration raises an error for one of three records. A query for another record's key waits until the script is corrected.
- **Cause.** An index answers only while none of its objects awaits a migration.
- **No earlier answer is right.** Take two runs that are equal until the correction. In one, the corrected migration keeps the record's key, and in
  the other it gives it the queried key. The right pages have one and two records. Omitting the record, and listing it by its former key, are both
  wrong in the second run. Nothing in a Lua function limits the keys that its successor may assign. So the query waits.
- **Not built.** No change of the product was tried.
- **Tests.** `open/scripts/failed_migration_blocks_queries` shows the wait. `fixed/world_edits/query_waits_for_corrected_migration` is the second
  run, which any fix must pass.
