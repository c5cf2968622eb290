# Dormant objects migrate wrongly across versions that 0.3.0 applied

- **Found by** an independent model tester of the operator's procedures.
- **Symptom.** After an upgrade, an offline player had 20 points instead of 10, because a dropped field counted twice.
  Another had a later default of 100 instead of 0.
- **Cause.** 0.3.0 saved neither a type's former versions nor its former defaults, so its edits count as one.
- **Fix.** The versions that dropped and added fields name count as former versions. That was expected to fix the first
  case, but does so only if version 2 added a field, or version 3 dropped one.
- **Still open.** Both reported cases; the information is gone. One edit from version 1 to 3 leaves the same fields as
  two edits, and a default looks the same whichever version changed it. Assuming that every version existed would hide a
  dropped field from a migration that needs it, which loses data.
- **Tests.** `DroppedFieldTest`, and `DormantMigrationTest.KnownDefectResetFieldGetsALaterDefaultWithoutFormerSettings`.
- **Cost.** One pass over the fields per migration step.

## Both histories

`AmbiguousEditsTest` applies two sequences of edits for each case, and removes what 0.3.0 did not save. The content and the dormant
object are then equal, and the objects that stayed live differ. So no migration of the dormant one is right in both.

The first version of that test failed, because the type's `revision` counts the edits, and so showed the skipped version. That gives
no fix: a change of visibility raises the revision too, and the test now has one.
