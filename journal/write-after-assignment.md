# A write to a table that was just assigned was lost

- **Found by** an independent model tester who reviewed the code.
- **Symptom.** `local t = {}; player.fields.bills = t; table.insert(t, x)` saved an empty list.
- **Cause.** An assignment saves a copy, and binds nothing.
- **First attempt, undone.** Binding every assigned table [made other scripts lose data](assigned-table-overwrites-field.md).
- **Second attempt, undone.** Binding only empty tables, on the wrong guess that their copy preserves nothing. An
  independent model tester showed scripts of 0.3.0 that then lost a paid order, shared writes between fields that were
  initialized from one table, or saved a write of a failed `pcall`.
- **Still open.** A script that loses the write has never worked, while both attempts broke working ones, so the old
  behaviour is the lesser fault. Binding a table to the last field that got it fails for a loop that reuses one table:
  `mint_item` and `pcall` save the bound tables before the next assignment.
- **Left to try.** Keep the copy, and remember a table that was assigned exactly once and is in no field. If it has changed
  when the field is next read or the handler ends, save it; if a `pcall` has failed since, raise a script error instead.
- **Tests.** `tests/reproductions/open/write_after_assignment_is_lost.js`. Any fix must also pass `TableFieldTest`, and
  `cleared_table_erases_saved_field`, `empty_nested_table_aliases_fields` and `shared_empty_table_leaks_writes` in `fixed/`.
