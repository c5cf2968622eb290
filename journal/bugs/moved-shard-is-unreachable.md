# A shard could move out of reach while shard 0 was down

- **Found by** reading the design; it was a documented limit.
- **Symptom.** `remove-replica` removed the last replica of a shard that the other shards, nodes and gateways knew.
- **Cause.** They learn a shard's addresses from the definition, which only shard 0 changes.
- **Fix.** The leader refuses that removal until its copy of the definition lists another member. The loss of that last
  machine during such an outage still leaves the shard unreachable until shard 0 returns.
- **Tests.** `fixed/operations/moved_shard_is_unreachable.js`.
