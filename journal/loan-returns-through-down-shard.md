# A loan returns through a stopped shard that its lender has left

**Found by** an independent model tester of the districts' fixes, by reading. A lent player walks into another district, and its former
shard stops. The player stays locked until that shard runs again. Nothing is lost. **Open;** no fix was tried.

**Cause.** A returned loan goes at once into the outbox for `Loan.lender_shard`, and an outbox entry can't be taken back.

**Possible fix.** Locate the lender first, as for other messages, starting at `lender_shard`. That adds a round trip and a commit
to the time for which every loan locks its lender.

**Test.** `open/loan_returns_through_down_shard.js`.
