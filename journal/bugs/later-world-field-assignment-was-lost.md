# A later assignment of a world field was lost

- **Found by** independent model testers of the code and of the clients' records.
- **Symptom.** A restarted shard confirmed an assignment, and one from a second earlier won.
- **Cause.** The version was the world time, which stands still while a shard is down.
- **Fix.** A quorum of the shards reserves the version. See [world-field-versions.md](../world-field-versions.md).
- **Test.** `WorldFieldTest.AssignmentOfARestartedShardWinsOverAnEarlierOne` and
  `fixed/districts/later_world_field_assignment_is_lost.js`.
- **Cost.** An assigning handler runs twice, with one or two commits between the runs, and waits without a quorum.
