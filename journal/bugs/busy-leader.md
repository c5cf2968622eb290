# A replica that applied a large record was taken for dead

**Found** while fixing [takeover-loops.md](takeover-loops.md), with the script of an independent model tester of earlier leads.
Without any takeover, three reads of a group with 180,000 items still raised the two shards' terms from 2 to 8 and 15.

**Cause.** A replica applies a record in one call, and sends no Raft message meanwhile. Followers elect another leader after
255 ms, which must apply the same record. A leader also resigns while its followers apply it after it.

**Fix.** Replicas send busy notices from the same kind of thread as nodes do. For up to 3 s, a notice counts as contact for
the election timer and for the leader's quorum check. It acknowledges nothing, so no commit depends on it.

**Tests.** `LongCallsOfTheLeaderAndThenOfItsFollowersCauseNoElection` and `HungLeaderIsReplacedWithinFiveSeconds` in
`simulator/long_work_test.cpp`.

`log_benchmark nimbara --writers 8 --objects-per-writer 30000`, which was known to lose its quorum, completed in one run. Its writers first
had to learn to accept a grant in several chunks.

**Cost.** A leader that spins is replaced 3 s later than before. A paused or killed one is not affected. Each replica has one more
thread, and an empty message on a Raft link is new in peer protocol 3.
