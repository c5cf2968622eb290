# A write to a table that was just assigned was lost

- **Found by** an independent model tester who reviewed the code.
- **Symptom.** `local t = {}; player.fields.bills = t; table.insert(t, x)` saved an empty list.
- **Cause.** An assignment saved a copy, and bound nothing.
- **Failed attempt.** Binding every assigned table [made other scripts lose data](assigned-table-overwrites-field.md).
- **Fix, in part.** An empty table is bound, unless it is constant or bound to another field. Its copy
  would preserve nothing, and every case that the first attempt broke assigns a table with contents.
- **Open.** Writes to a table that was assigned with contents are still lost. Binding it to the last field
  that got it fails for a loop that reuses one table: `mint_item` and `pcall` save the bound tables, so the
  previous field gets the next value before the next assignment. Saving such tables only at the handler's end
  would keep the writes of a failed `pcall`. Not tried: restoring the assigned value when a table moves on.
- **Tests.** `TableFieldTest.AssignedEmptyTableIsBoundToItsFirstField` and `RandomStatementsMatchOrdinaryTables`,
  which failed before; `tests/reproductions/open/write_after_assignment_is_lost.js`.
- **Cost.** Each `pcall` snapshots such a table, like one that the handler has read.
