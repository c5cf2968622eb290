# A repair read too few of the stored records

**Found by** an independent model tester of the operator's tools. No test of the repair had a log that was ever trimmed.

| Symptom | Cause | Fix | Test in `fixed/backup/` |
|---|---|---|---|
| A gift and a character were lost, although the segments had their departures. | A sending is the result of applying a record, so it needs an earlier state, and a replica keeps only two checkpoints. | The repair also replays from the history's checkpoint, for which the replicas retain their entries. | `repair_ignores_retained_records.js` |
| The same, after one replica had rejoined from a snapshot. | It read one replica of each shard. | It reads every replica, as far as their leader starts show the same log. | `repair_reads_replica_without_records.js` |
| A repeated `mint` paid twice. | Without a readable import, the lost order counted as rolled back. | If the sequences show a lost sending that no log has, each lost `invoke`, `mint` and return is `UNKNOWN`, and keeps its key. | `repair_frees_key_after_checkpoints.js` |

**Cost.** Up to two more replays of each replica's log, if the first does not start at index 1.

**Still open.** A running console moves its checkpoint on. Once every state from before a lost import is gone, no file in `data/` or `history/`
has the object that was sent: a seal names only ids. The repair then prints the route, and that anything on it may be lost.
`open/backup/repair_loses_trimmed_transfer.js` is expected to fail. An archive has older checkpoints, but the repair does not read it, because
it would hold every transfer of the city's life in memory; filtering them was not tried. Keeping more checkpoints would only move the limit.
