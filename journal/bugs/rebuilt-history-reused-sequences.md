# A rebuilt history reused the sequences of lost records

- **Found by** an independent model tester of the console.
- **Symptom.** A reader's cursor from before a forced recovery skipped 10 of 10 later orders.
- **Cause.** With one shard, sequences just counted the entries.
- **Fix.** The recovery's record raises the sequence to its wall time, equally in every history of that log.
- **Test.** `fixed/history/rebuilt_history_skips_events_after_recovery.js`.
