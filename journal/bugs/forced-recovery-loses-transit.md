# A lost import and seal locked an account out

- **Found by** an independent model tester of the recovery fixes.
- **Cause.** Shard 0's tombstone named the recovered shard, which had none and named shard 0. The search found the root, and changed nothing.
- **Fix.** If any shard has had a forced recovery, the leader redirects its tombstone to the shard that has the root. Rebuilding the recovered
  shard's tombstones from the others' was rejected: an outdated one can close a cycle.
- **Test.** `fixed/lost_transit_blocks_login.js`.
- **Cost.** A record type. The first lookup waits for one or two searches.
