# An operation missed a confirmed one

- **Found by:** an independent model tester.
- **Symptom:** A teleport to a car that had just been teleported used its former position, and a spawned object's id got status 404.
- **Cause:** A gateway's result precedes the console's copy of the state by up to 100 ms.
- **Fix:** Reading an object waits until the copy has each confirmed action. Waiting before each response was rejected: it would limit sequential invokes to 10 a second.
- **Test:** `tests/system/reproductions/fixed/console/operation_misses_confirmed_operation.js`.
- **Cost and limits:** Such a read takes up to 100 ms longer. A copy that is over 1 s behind still answers with its older state.
