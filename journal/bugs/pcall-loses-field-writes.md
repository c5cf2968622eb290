# A failed pcall lost field writes

- **Found by** an independent model tester that reviewed the code.
- **Symptom.** A handler held a table that was nested in a field, and a `pcall` failed. Later writes to
  the table were lost while the payments committed, so a player paid one bill at every call. An item
  got the upgrade of an item that a failed `pcall` had created.
- **Cause.** A rollback refilled only the outer table, with new copies of the inner ones. The set of
  bound tables was not part of the savepoint, and the ids of undone objects
  were assigned again.
- **Fix.** `BoundTables` takes a shallow copy of each table in a field at the savepoint, and restores it
  in place, with the bindings. The ids of a failed `pcall` stay used, also
  for later handlers. The limits of a value's size and depth now pass through `pcall`, as documented. A
  table is written back only if it has changed, so reading an empty default no longer changes the object.
- **Rejected.** Binding assigned tables too was [undone](assigned-table-overwrites-field.md). One Lua table
  per copy would have charged every `pcall` to the allocation limit; the copies share one reused array.
- **Tests.** `TableFieldTest`, with 200 random programs against ordinary tables, and
  `ScriptFailureTest.LaterHandlerDoesNotReuseTheIdOfAFailedPcall`. Seven of the eight failed before.
- **Cost.** One instruction per element of the bound tables at each `pcall`.
