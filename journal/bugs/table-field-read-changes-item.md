# Reading a table field changed its object

- **Found by** an independent model tester of scripts and world files.
- **Symptom.** A hook that only read an unset table field made every purchase of the item `TERMS_CHANGED`.
- **Cause.** Every table that was read was written back. An empty default is a `Value.Table`, but an empty
  Lua table converts to a `Value.List`, so the bytes differed.
- **Fix.** A bound table is written back only if its value has changed.
- **Test.** `TableFieldTest.ReadingAnEmptyDefaultChangesNothing`.
- **Cost.** One serialized copy of each bound table during its handler.
