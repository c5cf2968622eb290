# A restored city's history and continuous backup stopped

**Found by** an independent model tester of the [observations](../observations.md), in plain use: a restore of several
shards whose terms exceeded 2. It was a regression of that change, and was never released.

**Cause.** The restored state kept the former log's term, while the new log starts again at a low one. Until its first
record a leader reported the former term, which another shard saved as an observation that the new log did not reach.
For the same reason `restore --from-replicas` took a directory that the restore had written, and no replica had used,
for the newest.

**Fix.** A restore always sets the term to 1. The term had been kept only so that the restore of 0.5.0's fixture equals
the recorded state. That test now requires the term 1, as it requires raised ids.

**Tests.** `restored_term_stops_history.js` and `repair_prefers_unused_restored_disk.js` in
`tests/system/reproductions/fixed/backup/`.

**Cost.** None.
