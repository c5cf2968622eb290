# A backup stayed on a slow follower

**Found by.** An independent model tester of the operator's tools.

**Symptom.** A follower received a third of the log rate, and the backup that read it lost 51 s
instead of 10.

**Cause.** A reader left a replica only after 3 s without any entry, or 15 s without a reply.

**Fix.** The reader asks the leader for its applied index every second. If it has all that its
replica reported, and lacks an index that the leader had 2 s ago, it takes the next replica.

**Test.** `CityFollowerTest.LeavesAFollowerThatAdvancesSlowly` and
`LeavesAPausedFollowerWithinFiveSeconds`.

**Rejected options.** The follower's own commit index arrives over the same slow link. The records'
wall times depend on clock skew.

**Cost.** One small request per second, reader and shard.
