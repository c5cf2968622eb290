# A node's repetition of a saved observation closed its session

- **Found by** seed 451 of `RandomRecoveryTest`.
- **Symptom.** After another shard's forced recovery without a gap, the log rejected a node's record with
  `VERDICT_STALE_OBSERVATION`, and another node took over. Nothing was lost. The checker's further findings were an
  artifact: the simulator stops recording a log at its first violation.
- **Cause.** A node repeats its leader's observations in its next record. This node sent none until the leader had saved
  a position from after the recovery. The log could then no longer tell that the old one was saved.
- **Failed attempt.** We first let the simulator accept that verdict. The checker forbids it too, and this rejection was
  needless, so both oracles stay as they were.
- **Fix.** The leader has saved each stale position that it sends with a fence, so the node doesn't repeat it.
- **The opposite mistake,** found by reading: a position from after the recovery replaced an unsaved one from before it,
  so a record could depend on lost records without naming them. The node now sends both, and the log rejects that record.
- **Tests.** `ObservationTrackerTest`, and that seed at the timing of its discovery.
