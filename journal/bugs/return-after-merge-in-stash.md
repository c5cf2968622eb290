# A return took a roommate's units after a merge

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After `split_stack` and `merge_stacks` in a stash, a return took the units that the roommate had deposited and withdrawn.
- **Cause:** The ledger moved deposits between the stacks of one root, and the tracer did not.
- **Fix:** The tracer replays such moves in the ledger's order.
- **Test:** `tests/system/reproductions/fixed/return_after_merge_in_stash.js`.
- **Cost and limits:** It follows deposits through at most 100 successive stacks.
