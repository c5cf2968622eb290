# A search showed fields from before their migration

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** After an edit from dollars to cents, a purchase cost 5 instead of 500.
- **Cause.** The public section was read with the new definition, whatever its version.
- **Fix.** A search waits while it finds an object of another version whose type has public fields.
- **Tests.** `fixed/handlers/search_shows_unmigrated_fields`.
- **Cost.** If that migration fails, searches that find the object wait until it is corrected, like queries.
