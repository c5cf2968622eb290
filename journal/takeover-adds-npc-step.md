# A takeover gave an NPC an extra step

- **Found by** a model review of the documented caveats.
- **Symptom.** If a node failed between the early step of its NPCs and the step of its players, the NPCs took that
  step again.
- **Cause.** The grant had one covered slot, that of the session's players.
- **First fix.** One flag per grant said that the NPCs had stepped early. It was kept per session, and was lost when a grant or a
  batch of actions raised the session's slot, or when the node failed between two partitions.
- **Fix.** `StepTracker` keeps the slots of real steps per partition, and a grant lists the roots that are ahead.
- **The script was wrong.** It compared ticks, which also count other batches: in 50 takeovers they drifted by up to 4 while the
  positions kept their distance. Its replacement compares positions, and pauses the node before it ends.
- **Tests.** `DistrictStepTest.NpcGainsNoStepFromATakeoverAfterItsEarlyStep`, `StepTrackerTest`, and
  `tests/reproductions/fixed/takeover_adds_npc_step.js`, which failed in 3 of 3 runs before and passed 14 of 14 after.
- **Cost.** One field between servers.
