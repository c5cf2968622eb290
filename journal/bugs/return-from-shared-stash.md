# A return took another depositor's units

- **Found by:** a model tester in a browser, and an independent model tester of the operator's tools.
- **Symptom:** A roommate withdrew its own units from a shared stack, and the return of a theft took those. A return from the stash was charged to the oldest depositor.
- **Cause:** The ledger gave a taker its own units, but the tracer gave it the front of the queue. The ledger ignored return marks.
- **Fix:** The tracer follows the `depositors` of a withdrawal, and the ledger asks the tracer whose units a return takes. Storing the depositor in the command was rejected: the stack can change after the plan.
- **Test:** `tests/system/reproductions/fixed/return_from_shared_stash.js`. `UnitTracerTest.AgreesWithUnitIdsUnderRandomUseOfASharedStash`.
- **Cost and limits:** The history's writer runs one trace for each return from a stash. Units that a script moves between stacks inside a stash are traced in queue order.
