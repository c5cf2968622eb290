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
  `tests/system/reproductions/fixed/nodes/takeover_adds_npc_step.js`, which failed in 3 of 3 runs before and passed 14 of 14 after.
- **Two failures.** An independent model tester of the script fixes saw the extra step in 4 of 16 takeovers in which the leader
  also failed, and in 5 of 28 in which the successor failed before its first step (`fixed/nodes/second_failure_adds_npc_step.js`). `StepTracker` was
  only in the leader's memory, and `record_grant` omitted `advanced_roots`. A new leader now takes the order of each partition's last steps from
  the replicated `StepHistory`, and a granted root stays ahead until its new partition has stepped. Each variant passed 100 takeovers.
- **Cost.** One field between servers, and one copy of the latest steps per election.
- **A lost or late grant.** `second_failure_adds_npc_step.js` later failed once on a saturated machine. `DoubleFailureStepTest` sweeps the
  order and delay of two faults, and 10 of its 42 cases failed. If the leader failed 0.4 to 1.6 ms after the node, the new leader resent the grant
  without `advanced_roots`; every replica now runs `StepTracker`. A successor that was more than four slots late never stepped the slot that the NPC
  had to skip; such a root now omits its next step.
- **A gain of 6 steps** was seen once, at a load of 4 per CPU. The first guess was the new receipts of grants, but this world's grants are too
  small for one. In the script's empty world, the joining nodes had cut partitions of 4 m around the player, so each measurement pulled the two NPCs
  across a border one by one, and a group in transit for over four slots loses those steps. At first only the script's workload was changed.
- **That loss is confirmed.** With a commit of 330 ms, an NPC of `LongTransitTest` lost exactly 6 steps, and with 260 to 2,000 ms it lost 5 to 8. Whether the one run had this
  cause is unknown. A takeover doesn't make up for its outage, so the lead also changes if a fault finds the two NPCs on different nodes.
- **Fix.** A group makes up for 5 s in transit, the limit of a failover. Taking every slot would give it more steps than a stalled or dilated destination took, so
  `StepScheduler` keeps its skipped slots. The catch-up ends at the district's eviction margin.
- **Tests.** `LongTransitTest`, whose four cases failed before. With their first workload, the scripts passed 500 takeovers at a load of 3 per CPU, and then failed once with a lead of 5 steps.
  That run was not traced. The comparison is only valid while one node has both NPCs, so the scripts keep the containers that ensure it, and cover no handoff.
- **Cost.** Up to 100 small batches for each late part of a grant. No steps are made up for after more than 5 s, as after the outage of a district.
- **Regression,** found by an independent model tester of that fix. A walker who had stopped during a transit of 3.5 s leapt 24 m beyond that point, because the
  catch-up repeated its last saved move. Only groups that an NPC steers now have the longer limit: `LateDriverTest.MoveIsNotExtrapolated`, which failed before, and
  `fixed/nodes/late_transit_ignores_stop.js`.
- **Still open.** So a player's group still loses a transit of over four slots (`LateDriverTest.KnownDefectLosesTheStepsOfItsTransit`). A gateway keeps only the
  latest move, so the destination can't know the path, and a wrong position is worse than a late one.
