# A script that started with an escape character got an unclear error

- **Found by** an independent model tester of the manual.
- **Symptom.** The error was "attempt to load a binary chunk".
- **Cause.** Lua takes any file whose first byte is 0x1B for bytecode. A paste into a terminal can leave that byte.
- **Fix.** The loader names the character. The file is refused as before, so there is no cost.
- **Test.** `LoaderTest.RefusesBytecodeAndKeptIterators`.
