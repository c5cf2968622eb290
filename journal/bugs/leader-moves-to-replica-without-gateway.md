# The leadership moved to a replica that no gateway reached

- **Found by** an independent model tester of the log.
- **Symptom.** After a gateway lost its link to one follower, the leader called itself slow and transferred to that follower.
- **Cause.** A replica's distance summed only the roles that had replied, so a missing gateway counted as the nearest.
- **Fix.** A probe states how many roles its distance includes. A voter with fewer than another has no distance, and is no
  successor of a slow leader.
- **Test.** `fixed/replicas/leader_moves_to_replica_without_gateway.js`.
- **Cost.** One field of the probe.
