# The console lost a shard whose replicas had all moved

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A restarted console never reached the shard again. A running one could not allowlist or drain after shard
  0 had moved.
- **Cause.** The follower took the addresses from its replayed definition, and that replay needs the moved shard to
  advance. Requests to leaders used the command line's addresses.
- **Fix.** Every leader's reply to the follower's periodic request has the present addresses of all shards. Requests use
  the follower's addresses.
- **Rejected.** Applying later definitions: the replay stops before it reaches them.
- **Tests.** `tests/system/reproductions/fixed/console/console_after_replica_move.js` and `running_console_after_replica_move.js`.
- **Cost.** One address list per shard and second.
