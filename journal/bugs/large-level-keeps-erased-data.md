# A large level kept erased data on the replicas for longer than stated

- **Found by** an independent model tester of earlier leads.
- **Symptom.** With a level of 430 MiB, a chat message stayed in the segments for 950 MiB of further log. The manual says about 400. Another such tester
  showed the same with 450 MiB of dormant inventories.
- **Cause.** The checkpoint interval grew by 64 MiB for each 64 MiB of levels and dormant objects, and the log is kept from the older of two checkpoints.
- **Fix.** It grows to at most three times its setting.
- **Cost.** With over 192 MiB of such state, checkpoints write more than the log does: by calculation about 5 times as much at 1 GiB.
- **Test.** `CheckpointIntervalTest`. The tester's script needs 9 GB of disk space, so the repository has no copy of it.
