# `apply` replaced a shard's type history

**Found by.** An independent model tester of the apply and restore fixes.

**Symptom.** After a forced recovery of shard 0 had lost edits, `apply` lowered a type's version in shard 1,
or changed a player's 400 to another first default.

**Cause.** The copied definition was checked only against shard 0's.

**Fix.** `find_history_conflict` refuses both before each copy.

**Test.** `apply_lowers_migrated_type_version.js` and `apply_replaces_first_default.js` in
`tests/reproductions/fixed/`.

**Cost.** Shard 0 is updated first, so the shards differ until the files are corrected.

**Limits.** The histories are not merged, and a type or an active field that only one definition has is not
compared. A second tester showed that a later migration or removal of the field still changes saved values
(`advised_migration_loses_value.js` and `apply_drops_field_history.js` in `open/`); the error had even advised the
migration. A stricter comparison would pass both scripts but fix nothing, since a shard copies shard 0's definition
by itself once its version is higher. Left to try: inherit the other shards' type history before writing shard 0.
