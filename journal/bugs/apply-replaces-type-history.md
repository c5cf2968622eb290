# `apply` replaced a shard's type history

**Found by.** An independent model tester of the apply and restore fixes.

**Symptom.** After a forced recovery of shard 0 had lost edits, `apply` lowered a type's version in shard 1,
or changed a player's 400 to another first default.

**Cause.** The copied definition was checked only against shard 0's.

**First fix, insufficient.** `apply` refused both before each copy, but after it had updated shard 0. A second
tester showed that a later migration or removal of the field still changed saved values; the error had even advised
the migration. A stricter comparison alone would have fixed nothing, since a shard copies shard 0's definition by
itself once its version is higher.

**Fix.** `find_missing_history` defines when one definition has all the history of another. Neither `apply` nor
`DefinitionSync` copies one that does not. `apply` instead merges the shard's history into shard 0's and plans again.
It also reads every shard before it saves an edit that extends a history, so histories stay linear and always merge.

**Tests.** `LostTypeHistoryTest` (random edits), `DefinitionCopyTest`, and in `tests/system/reproductions/fixed/`:
`advised_migration_loses_value.js`, `apply_drops_field_history.js`, `apply_lowers_migrated_type_version.js` and
`apply_replaces_first_default.js`.

**Rejected.** Saving an edit of the types while a shard is down: after a disaster, `up` would do that while another
shard awaits its own recovery, and two first defaults of one field can't be merged.

**Cost.** Such an edit waits for every shard; other edits don't. Files that lower a version which only another shard
has are refused after shard 0 has saved their scripts. Histories that 0.3.0 made contradictory are refused.
