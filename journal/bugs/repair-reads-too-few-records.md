# A repair read too few of the stored records

**Found by** an independent model tester of the operator's tools. No test of the repair had a log that was ever trimmed.

| Symptom | Cause | Fix | Test in `fixed/backup/` |
|---|---|---|---|
| A gift and a character were lost, although the segments had their departures. | A sending is the result of applying a record, so it needs an earlier state, and a replica keeps only two checkpoints. | The repair also replays from the history's checkpoint, for which the replicas retain their entries. | `repair_ignores_retained_records.js` |
| The same, after one replica had rejoined from a snapshot. | It read one replica of each shard. | It reads every replica, as far as their leader starts show the same log. | `repair_reads_replica_without_records.js` |
| A repeated `mint` paid twice. | Without a readable import, the lost order counted as rolled back. | If the sequences show a lost sending that no log has, each lost `invoke`, `mint` and return is `UNKNOWN`, and keeps its key. | `repair_frees_key_after_checkpoints.js` |
| The first case, with an archive. | The repair read no archive. | It replays one if a transfer is missing, and keeps only the records from the first unmatched entry on. | `repair_ignores_archive.js` |

**Regression.** The first fix skipped the history's checkpoint if any replica had an earlier record. A tester of that fix showed that a long-stopped
follower has such records, but not the later ones. Nothing is skipped now (`stopped_follower_hides_history_checkpoint.js`).

That tester found two more faults of the merged logs:

- A stopped follower had a payment's sending, and no replica had the later import that showed its consumption, so the repair paid twice. Ranges before
  a hole now count only if the merged log has every lost sending that the shard has imported (`partial_records_duplicate_payment.js`).
- After any later leader, a stopped replica's whole last term was ignored. Only the 64 entries before the next leader's first record are now. Its unsaved
  records can start earlier only after over 64 consecutive entries of Raft itself (`leader_change_hides_replica_records.js`).

**Cost.** Two more replays of each replica's log after a gap, and of a whole archive if that is needed.

## A running district trimmed the transfer

The manual lets the other districts run until the repair, and two checkpoints are only minutes of a busy log. A running console moves its checkpoint on too.
So an operator who took a quarter of an hour lost the characters that had just crossed.

| Option | Verdict |
|---|---|
| More checkpoints for everybody | It only moves the limit, and costs disk at all times. |
| Keep one from the `FenceShard` on | Too late: the lost imports precede the outage, and the forced recovery may follow it by an hour. |
| A cursor record while a shard is down | Every replica would keep the checkpoint. It needs a way to remove a cursor, and so a new rule in the log and in both oracles. Not built. |
| **The leader keeps its oldest checkpoint while another shard is silent or fenced** | No record. The repair reads every replica, so one copy suffices. It costs one checkpoint, and at most `--reader-log-size` of log. |

Test: `fixed/backup/running_district_trims_lost_transfer.js`. Four of the tests above now remove that checkpoint, so that they still need their own fixes.

**Still open,** without an archive: after a change of that leader, beyond that size, or if the survivor was behind by more than a checkpoint interval.
The last case has no fix. Once every state from before a lost import is gone, no file has the object that was sent. A seal names only ids, so two cities in which
the sent ring had different fields since before their oldest segments have equal files. The repair prints the route, and that anything on it may be lost.
`open/backup/repair_loses_trimmed_transfer.js` is expected to fail.
