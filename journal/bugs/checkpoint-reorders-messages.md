# A restart from a checkpoint reordered pending messages

**Found by** an independent model tester of the districts' fixes. Twenty messages to a stationary target arrived as 1, 3, ..., 0, 2, ...

**Cause.** A checkpoint listed its messages by id, and so by sending session. That began to affect messages for a stopped shard when
they moved from the numbered outbox to the message table (`message-through-down-shard.md`).

**Fix.** A checkpoint lists each target's messages in queue order. Ordering only those for other shards was rejected: after a target's
departure, the checkpoints of a restarted and a running replica could differ.

**Test.** `fixed/replicas/checkpoint_reorders_messages.js`.

**Cost.** One map lookup per pending message in each snapshot; not measured. The format is unchanged.
