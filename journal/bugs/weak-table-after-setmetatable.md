# A script could make a table weak

- **Found by** an independent model tester of the known issues.
- **Symptom.** With `__mode` added after `setmetatable`, the garbage collector removed entries during a handler.
- **Cause.** Only `setmetatable` checked for `__mode`.
- **Fix.** Lua no longer sees writable metatables; `call-metamethod-hang.md` has the design and its cost.
- **Test.** `MetatableTest.ModeThatIsAddedLaterHasNoEffect`, which failed before.
