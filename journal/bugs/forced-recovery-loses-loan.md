# A forced recovery lost or repeated a loan

- **Found by** a model developer, by reading.
- **Symptom.** After a lost import, the lender stayed locked. After a lost return, the borrower's shard returned the loan again, which
  gave the lender its former balance and items.
- **Cause.** Both ends assumed that a loan exists exactly once.
- **Fix.** The lender's leader searches for a loan that is 3 s old. It unlocks the group if two searches find the loan in no shard, and
  one has had a forced recovery. A silent shard keeps the lock, so this is no timeout. The log drops a returned loan unless its
  roots are locked for that borrower, in the lent state. A node removes a pending link that the other root lacks (`LostLinkTest`).
- **What remains.** The items were only in the lost message. A root does not store its loan's id, so a repeated return passes for a later loan
  to the same borrower if only the items differ.
- **Tests.** `ForcedRecoveryTest.LostImportOfALoanUnlocksItsLender`, `RepeatedReturnOfALoanChangesNothing`, `LoanInAStoppedShardStaysAfterARecovery`.
- **Cost.** A record type, and a search for each group that is lent for over 3 s.
