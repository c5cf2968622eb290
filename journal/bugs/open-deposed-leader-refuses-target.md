# A deposed leader refused a target from its old state

This bug is open.

- **Found by:** a sweep of the simulator, seed 6013424 at c9b29228, on four shards.
- **Symptom:** An `accept_trade` across a border was refused with `RESULT_OUT_OF_RANGE`, although the two players were about 4 m apart. The refusal changed nothing.
- **Cause:** The target's shard had replaced a paused leader. That replica resumed, and answered the neighbour's target query from its state of 2.4 s earlier, in which the target was 15 m away. `TargetResolver` does not confirm its leadership before a refusal, and the node assumes that the reply's pose is from the time of the wait.
- **Proposed fix:** Send a refusal only after a read barrier. Or put the world time of the answering state in `TargetReply`, and let the node request the exact range if it precedes the wait. `STATUS_MISSING` replies need the same review.
- **Test:** None yet.
