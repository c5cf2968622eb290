# One stopped district stopped the staff tools of the others

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Commands in a healthy district stayed `PENDING`, and `object` got 503.
- **Cause.** The console's state and its outcomes came from the causally ordered stream, which stops at an import whose
  source record it can't read.
- **Fix.** While that stream is stalled, a copy of the state continues without the order (`history/present_state.h`).
  Objects and outcomes come from the copy, and each answer needs only its own shard.
- **Rejected.** Recording entries out of order: a return would trace the wrong units. Starting the copy from a captured
  state: it misses the outcomes before the capture.
- **Later.** Queries of the history got a [provisional copy](../provisional-history.md). Webhooks and returns by transfer
  wait for the stopped shard, since their order needs its last records.
- **Tests.** `tests/system/reproductions/fixed/console/console_stalls_with_one_district.js`.
- **Cost.** Twice the state's memory during such an outage.
- **Corrected after an independent model tester's attempt.** The copy was dropped up to 256 entries early, so state went
  backwards; it now pauses until it is reached. Lists filtered before they removed outdated copies, items were located
  by the epochs of different roots, and a restarted console listed players from an old checkpoint. Each has a script in
  `fixed/`.
- **Corrected again.** A copy that was ahead in a stopped shard stayed paused. It no longer pauses while a leader is
  silent. The finder's script passes; it needs about 14 trials of 5 s to fail, so CI has no test.
