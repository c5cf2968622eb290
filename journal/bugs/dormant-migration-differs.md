# Dormant objects migrated differently from live ones

- **Found by** an independent model tester of scripts and world files, in two cases.
- **Symptom.** An offline player's 400 became 0, while an online player kept it. Either a later edit had
  changed the default of a renamed field, or had removed a field that was then restored.
- **Cause.** Old migrations ran against today's fields. A changed default or a later removal made a new
  field non-nil, and the result kept only the current fields. For the same reason, `nil` took a later
  default, integers were not converted between migrations, dropped fields reached later migrations, and
  the whole chain had one budget.
- **Fix.** `apply` records the versions that the type really had, and each field's former type,
  visibility and default. An object is migrated in those steps, each saved by itself. A section that a
  change of visibility had overfilled no longer fails every later migration.
- **Rejected.** A copy of all fields per version grows with fields times versions, and stored
  definitions have none. Saving after every migration would drop the intermediate field of a version
  that an edit skipped; so versions of earlier releases count as skipped, and run as one chain.
- **Wrong first attempt.** It required each version's former types. A migration that had failed on a
  wrongly declared type could then never be corrected by editing the field. Values that don't fit now
  pass on to the next edit.
- **Undeclared fields.** If a migration wrote a field that only a later edit of the same version declared, dormant objects
  kept the value that live ones had dropped. Dropping it everywhere would lose the data that the edit was meant to save. So a live
  object now keeps it in `ServerState.undeclared_fields`, and adding a field to a migrated type raises its revision, which adopts
  the value. That rewrites the type's live objects once. `fixed/world_edits/undeclared_field_survives_migration.js` failed before.
- **Regression.** At first a merge ignored those values, so that a migration's temporary value would not separate stacks. An independent
  model tester of the script fixes merged 99 new units into one migrated unit, and the declaration then gave all of them its credit.
  A merge compares the whole state again, so such stacks stay separate until their values are equal or the next migration drops them.
  `fixed/world_edits/merge_copies_undeclared_value.js` failed before.
- **Tests.** `DormantMigrationTest`. Its random edits failed at the first seed before the fix.
- **Cost.** A few bytes of history per edited field and version, and one transaction per missed version.
