# The loan of a deleted borrower returned through the shard in its id

**Found by** an independent model tester of the districts. While shard 0 was down, a placed crate paid a distant player and
deleted itself. The player stayed locked.

**Cause.** The loan was routed like any message to an unknown target.

**Fix.** From rules version 4 the log returns a loan whose borrower is not in the shard that the loan was sent to. That also covers
a borrower that was deleted, or left, before the loan arrived, which a return by the deleting node would not. An early return is always safe.

**Test.** `OutageTest.LoanOfADeletedBorrowerReturnsWithoutTheShardInItsId`.

**Cost.** A borrower that changes its shard while the loan is on its way needs a second loan.
