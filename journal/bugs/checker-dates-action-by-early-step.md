# The checker dated an action by the early step that overtook it

- **Found by:** a sweep of the simulator, seeds 5001244 and 5006544 at 1a512c67.
- **Symptom:** The checker reported a chat that was refused with `RESULT_RATE_LIMITED` without a cause. The refusals were correct.
- **Cause:** The checker took the slot of the partition's previous batch as the earliest time of an action. An early step leaves the collected actions in the next batch, so it proves nothing. The tolerance of 250 ms hid that, except in partitions whose steps were 450 ms apart.
- **Wrong guess:** Both runs had long outages, so the first suspect was a world clock that resumed behind the nodes' clocks.
- **Fix:** The earliest time is the slot of the previous batch that is not an early step.
- **Test:** `RulesTest.AcceptsTheWorldTimeOfAnActionThatAnEarlyStepOvertook`.
