# A stash's old entries blocked a return

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** With 104,000 earlier entries of a stack, a return got status 400, or stalled the history's writer for 6 to 7 s. A regression.
- **Cause:** `replay_deposits` counted them against the trace's limit, read them one by one, and copied one range per deposit at each withdrawal.
- **Fix:** It reads pages, joins adjacent ranges, returns a reference, and has a limit of its own.
- **Test:** `tests/system/reproductions/fixed/returns/return_from_busy_stash.js`.
- **Cost and limits:** The replay still grows with the stack's entries, up to 1,000,000. Starting it later would need the order of the deposits in the database.
