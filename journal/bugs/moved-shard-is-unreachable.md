# A shard could move out of reach while shard 0 was down

- **Found by** reading the design; it was a documented limit.
- **Symptom.** `remove-replica` removed the last replica of a shard that the other shards, nodes and gateways knew.
- **Cause.** They learn a shard's addresses from the definition, which only shard 0 changes.
- **Fix.** The leader refuses that removal until its copy of the definition lists another member. The loss of that last
  machine during such an outage still leaves the shard unreachable until shard 0 returns.
- **Tests.** `fixed/operations/moved_shard_is_unreachable.js`.

## The loss of that last machine

- **Fix.** A leader whose definition lacks its members reports them to every shard once a second. The receivers dial those
  addresses, and pass them to their gateways and nodes. Nothing is saved, so no version competes with shard 0's.
- **Rejected, by reasoning.** Refusing every change after which unknown members form a quorum: an operator could then replace
  only one machine of a shard while shard 0 is down.
- **Test.** `fixed/districts/moved_shard_is_lost_without_first_shard.js`.
- **Cost.** One message per shard and second while the definition is outdated. Two shards that have both lost all their known
  replicas find each other only through shard 0, and so do the console and a backup that has no link.
