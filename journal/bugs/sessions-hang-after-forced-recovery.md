# Sessions hung after a forced recovery

- **Found by** an independent model tester of the log.
- **Symptom.** A player whose last actions were lost got no further result, and its session never ended.
- **Cause.** The node waited for a sequence that the client had seen confirmed and never resends. Likewise, a resumption
  waited without a limit for a tick or a log index that was lost.
- **Fix.** The gateway ends a session as expired if the character's shard answers for 5 s with an older state than the
  client has seen. The delay outlasts a deposed leader. Renumbering the pending actions was rejected, since they may
  depend on the lost ones. A character that no longer exists
  is told from one in transit by the answer of the shard that created it.
- **Tests.** `SessionSurvivalTest.LossOf...`.
- **Cost.** One lookup per session every 250 ms.
