# A world field of 0.5.0 beat a later assignment

- **Found by** the developer of the quorum, by reasoning.
- **Symptom.** After an upgrade, a shard that started late replaced a confirmed assignment by its own earlier one.
- **Cause.** Versions of 0.5.0 are world times, and a quorum without that shard reserved a lower one.
- **Fix.** Reservations start above 2^47, which a world time reaches after 4.4 years.
- **Tests.** `WorldFieldTest.ReservedVersionExceedsTheWorldTimesOfRelease050`.
- **Cost.** None.
