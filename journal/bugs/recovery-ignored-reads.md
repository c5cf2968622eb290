# A forced recovery ignored what other shards had read

- **Found by** an independent model tester of earlier leads.
- **Symptom.** A handler paid 100 for a receipt that it had found with `query_index`. A forced recovery lost the receipt
  and its payment, and reported no gap.
- **Cause.** Only key claims saved a read as a dependency. Pages, key lookups, replies about a target and the objects
  across a border saved none.
- **Fix.** Each saves an observation. See [observations.md](../observations.md).
- **Test.** `QueryOfALostRecordIsAGap`, `KeyLookupOfALostRecordIsAGap` and `SearchAcrossABorderIsAGap` of
  `ForcedRecoveryTest`, `CutVerificationTest.NodeAddsNoDependencyAfterTheFence`, and
  `fixed/replicas/recovery_ignores_query_of_lost_record.js`.
- **Cost.** More lossy recoveries need a restore.
