# A forced recovery of 0.4.0 caused a blocked route and a false gap

- **Found by** the model that wrote the fence, which recorded both as limits.
- **Symptom.** An import with an item that such a recovery had duplicated was rejected forever. A later recovery took
  the skipped sequences for lost imports.
- **Cause.** The destination learned of skipped sequences only with the next transfer, and had no rule for a second copy
  of an item.
- **Fix.** The arriving copy gets a new id, so no units are lost. A leader sends its outbox position on each route on
  which no leader of this release has answered.
- **Test.** `CutVerificationTest.DuplicateItemOfRulesVersion4BlocksNoImport` and
  `ForcedRecoveryTest.SequencesThatRelease040SkippedAreNoGap`.
- **Cost.** The duplicate stays. `restore --from-replicas` removes it only until the two copies meet.
