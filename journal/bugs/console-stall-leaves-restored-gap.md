# A console stall during a full file left a gap in a restored history

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The console stalled for 15 s while a continuous backup wrote a periodic full file. A later restore had a history gap, which refuses every earlier return, although the backup had every record.
- **Cause:** After 10 s without progress the backup stores the lagging copy. A restore went back to an earlier chain only if the full file had no copy at all.
- **Fix:** The manifest marks a lagging copy (`is_history_behind`), and a restore prefers the nearest adjacent chain with a current one.
- **Rejected:** Treating the lagging copy as a failed one. `--keep` retains the last chain with a history, and each retry writes a full file, so a city whose console is off for good would pay for that for ever.
- **Test:** `tests/system/reproductions/fixed/backup/console_stall_leaves_restored_gap.js`.
- **Cost:** One more field in backup format 1. Such a restore replays the earlier chain too. Once `--keep` has removed that chain, the marked chain's times have the gap again.
- **Read by a model tester, not run:** `--at` with exactly the marked file's time keeps the gap. If the earlier chain is damaged, a later full file without a history does not fall back to the marked copy.
