# An assigned table overwrote its saved field

- **Found by** an independent model tester of the fixes to scripts.
- **Symptom.** A script that saved a cart as an order and emptied the cart lost the paid order, and three
  tickets from one reused table got the same seat. An assignment replaced constants in the script's own
  table, and 300 `pcall`s that each assigned a table exceeded the instruction limit.
- **Cause.** The [fix of `pcall`](pcall-loses-field-writes.md) also bound assigned tables to their fields,
  so that later writes to them were saved. Release 0.3.0 copies.
- **Fix.** That part is undone, and the manual states the copy. A write to an assigned table can't be both
  saved and not saved, and existing scripts rely on the copy. A rollback keeps the binding of a table that
  the failed call read, unless it undoes the assignment of that value.
- **Test.** `AssignmentCopiesTheTable`, `AssignmentDoesNotChangeTheAssignedTable` and
  `PcallIsNotChargedForAssignedTables` in `TableFieldTest`; all failed before. They replace
  `AssignedTableIsBound`, and the random programs now read a field back after an assignment.
- **Cost.** As in 0.3.0, a write to a local table after its assignment is not saved.
