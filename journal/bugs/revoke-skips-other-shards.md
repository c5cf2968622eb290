# `revoke --replicas` succeeded although only one shard saved it

**Found by** an independent model tester of the operator's tools.

**How it showed.** The named shard had no leader for the command's first 10 s. It printed "Revoked", and the
credential's node kept its session in shard 1.

**Cause.** After a failed discovery, `find_shard_addresses` assumed a city of one shard.

**Fix.** It throws, so `revoke`, `drain`, `status`, `apply` and `remove-replica` exit with an error. `map` is a
server, and repeats the discovery until a leader answers.

**Tests.** `RevokeFailsUnlessItReachesEveryShard` in `process/world_commands`.

**Cost.** `map --replicas` listens only after a leader has answered.
