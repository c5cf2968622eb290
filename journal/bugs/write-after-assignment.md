# A write to a table that was just assigned was lost

[A later design](../assigned-tables.md) replaces this one, and its open reproductions.

- **Found by** an independent model tester who reviewed the code.
- **Symptom.** `local t = {}; player.fields.bills = t; table.insert(t, x)` saved an empty list.
- **Cause.** An assignment saves a copy, and binds nothing.
- **First attempt, undone.** Binding every assigned table [made other scripts lose data](assigned-table-overwrites-field.md).
- **Second attempt, undone.** Binding only empty tables, on the wrong guess that their copy preserves nothing. An
  independent model tester showed scripts of 0.3.0 that then lost a paid order, shared writes between fields that were
  initialized from one table, or saved a write of a failed `pcall`.
- **Third idea, not built as written.** Save a table that was assigned exactly once, when the field is next read or the
  handler ends. A cart that is assigned once and then emptied would lose the paid order again. Saving at a read breaks a
  script that inserts into both the table and the field, and saving at a `pcall` one whose table has gaps until it is complete.
- **Fix.** The field keeps its copy. A table that was empty at its assignment, and has no other relation to a field, is saved
  when the handler returns, or before its item is moved. So the result differs from 0.3.0 only where that saved an empty
  table. If the field got other contents too, or a failed `pcall` changed the table, the handler ends with an error that names the field.
- **Regressions of that fix.** A model tester showed two scripts of 0.3.0 that end with errors: the table is no valid value,
  such as a set of ids, or an unrelated `pcall` has failed (`tests/system/reproductions/open/filled_table_raises_error.js`).
- **Attempt at those, undone.** An invalid table left the field's copy alone, and `pcall` compared the filled tables before and
  after a failed call. An independent model tester of that change showed that one invalid string then discarded the table while
  its payment committed, and that the comparison made valid handlers exceed the size or the instruction limit. An error that changes
  nothing is safer. `invalid_element_discards_filled_table.js` and `pcall_aborts_on_assigned_table.js` in
  `tests/system/reproductions/fixed` failed with the attempt.
- **Fix of the `pcall` regression.** `pcall` compares digests of the raw tables, which need no valid value. Their work has its own
  budget, so it causes no limit error; once that is used up, each failed call counts as a change, as before.
  `fixed/unrelated_pcall_fails_filled_table.js` failed before.
- **Still open: invalid keys.** `scores[7] = true` is a local set in one script and a write to be saved in another. Ignoring it
  loses that write silently, as the undone attempt did, so it stays an error.
- **Still open.** Writes to a table that had contents at its assignment, or that was assigned twice. The same statements are a
  lost write in one script and a cleared cart in another, so no rule serves both.
- **Tests.** `TableThatIsFilledAfterItsAssignmentIsSaved`, `FilledTableIsSavedBeforeItsItemIsMergedOrSent` and
  `AmbiguousWriteAfterAnAssignmentIsAnError` in `TableFieldTest` failed before. `FilledTableOverwritesNoOtherValue` passes
  before and after. `tests/system/reproductions/open/write_after_assignment_is_lost.js` shows the rest.
- **Cost.** A read or an assignment of a table field visits its nested tables once more. Not measured.
