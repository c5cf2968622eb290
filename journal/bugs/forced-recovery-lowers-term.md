# Running nodes and gateways ignored the leader of a forced recovery

**Found by** a model that read `LogLink`, and then reproduced on the real programs.

**How it showed.** The only survivor had missed a few elections. After `--force-recovery` the shard had a leader,
but a new login timed out.

**Cause.** `LogLink` ignores a leader whose term is below the highest that it has seen. The later terms were only
on the lost disks.

**Fix.** An election that a forced replica's pre-vote starts raises the term by 1,000,000. Accepting a lower term
in `LogLink` was rejected: a node could then attach to a deposed leader after an ordinary failover.

**Tests.** `OnlyTheElectionOfAForcedRecoverySkipsTheLostTerms` in `raft/identity`, and
`reproductions/fixed/replicas/forced_recovery_lowers_term.js`.

**Cost.** The term no longer counts elections. A second forced recovery, from a disk that missed the first, can
still lower the term; nodes and gateways then need a restart.
