# A takeover gave an NPC an extra step

- **Found by** a model review of the documented caveats.
- **Symptom.** If a node failed between the early step of its NPCs and the step of its players, the NPCs took that
  step again.
- **Cause.** The grant had one covered slot, that of the session's players.
- **Fix.** The leader remembers the slot of the latest early batch, and sets `Grant.has_early_step`. Uncoupled NPCs
  then omit one step. Ticks could not replace the flag, because they may run ahead of slots.
- **Still open.** `tests/reproductions/open/takeover_adds_npc_step.js` still fails: it compares ticks, and its
  restarts split the two objects into different partitions. A version that compares positions failed within 5 s before
  the fix, and after 98 s of takeovers with it. The probable cause is a node that fails between the batches of two
  partitions, since both slots are kept per session; that was not traced.
- **Test.** `DistrictStepTest.NpcGainsNoStepFromATakeoverAfterItsEarlyStep`.
- **Cost.** One field between servers.
