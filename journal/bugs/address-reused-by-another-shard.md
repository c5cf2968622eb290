# Processes followed another shard's leader at a reused address

**Found by** an independent model tester of the log. After a removed replica's address was added to another
shard, input waited 6 to over 40 s, and nodes sent their records to the wrong log.

**Cause.** `LogLink` keeps its configured addresses and follows the highest term. No message named the
shard. The log readers, the status clients and the shard prober had the same gap.

**Fix.** `LeaderStatus` names the shard, and `ShardFilter` rejects another one. A link that was not told
its shard keeps the first that answers.

**Test.** `ShardFilterTest`.

**Rejected.** Comparing cluster ids: a link that is opened from the layout knows only the shard's number.

**Cost.** One field of the peer protocol. A rejected configured address is dialled again every 2 s.
