# World fields stopped while shard 0 was down

- **Found by** an independent model tester of the code.
- **Symptom.** An assignment in district 1 did not reach district 3.
- **Cause.** Only shard 0 relayed the fields.
- **Fix.** Every shard sends them to every other.
- **Test.** `WorldFieldTest.AssignmentsKeepTheirOrderWhileEachShardIsDownInTurn` and
  `fixed/districts/world_field_stops_while_shard_0_is_down.js`.
- **Cost.** Once a field is assigned, every two leaders have a link, with two messages a second in each direction.
