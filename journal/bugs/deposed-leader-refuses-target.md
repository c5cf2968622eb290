# A deposed leader refused a target from its old state

- **Found by:** a sweep of the simulator, seed 6013424 at c9b29228, on four shards.
- **Symptom:** An `accept_trade` across a border was refused with `RESULT_OUT_OF_RANGE`, although the two players were about 4 m apart. The refusal changed nothing.
- **Cause:** The target's shard had replaced a paused leader. That replica resumed, and answered the neighbour's target query from its state of 2.4 s earlier, in which the target was 15 m away. `TargetResolver` did not confirm its leadership before a refusal, and the node assumes that the reply's pose is from the time of the wait.
- **Fix:** A refusal for a node of another shard waits until a record that was proposed after it is applied. The leader proposes a read barrier if it has no such record.
- **Test:** `BorderTest.ALeaderWithoutAMajorityRefusesNoRemoteTarget`
