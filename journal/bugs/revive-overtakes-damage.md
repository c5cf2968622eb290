# A `revive` overtook earlier damage

- **Found by** a model, by reading. It was not reproduced on the real programs.
- **Symptom.** The leader delivered a `revive` before the target's earlier pending health changes.
- **Cause.** All staff commands had a [higher priority](waiting-handler-blocks-ban.md).
- **Fix.** A `revive` has the priority of a health change.
- **Test.** `FullWindowOfWaitingMessagesDelaysNoMessageOfAHigherPriority` in `shard/flow_control`, whose last
  expectation failed before.
- **Cost.** The leader parses staff commands. A `revive` waits behind 256 pending payments or health changes.
  It still overtakes an attack that a node defers for another district's doors.
