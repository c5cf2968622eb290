# A loan returns through a stopped shard that its lender has left

**Found by** an independent model tester of the districts' fixes, by reading. A lent player walks into another district, and its former
shard stops. The player stays locked until that shard runs again. Nothing is lost.

**Cause.** A returned loan goes at once into the outbox for `Loan.lender_shard`, and an outbox entry can't be taken back.

**Fix.** The leader locates the lender first, as for other messages, starting at `lender_shard`. Locating only for old loans was
rejected: the world time of a restarted shard does not show a loan's age.

**What remains.** If the borrower's shard stops with the return already in its outbox, the lender still needs its former shard. That shard
may have imported the entry, so sending it elsewhere would duplicate its items. The original script paused the borrower's shard at a random
step, and so could hit this case. It now pauses the borrower's node.

**Tests.** `fixed/districts/loan_returns_through_down_shard.js`, `OutageTest.LoanReturnsWithoutTheLendersFormerShard` and
`LoanInAnOutboxWaitsForTheLendersFormerShard`.

**Cost.** Every loan between shards locks its lender for one more round trip and commit.
