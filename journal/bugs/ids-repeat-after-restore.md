# Object ids repeated after a restore

**Found by.** A model tester, without a script.

**Symptom.** A player who registered after the backup and another who registered after the restore
both got id 3, so a repeated `return --from id:3` took the second one's cash. Item ids repeated too.

**Cause.** The restored state kept `last_counter` and `last_session` of the cut.

**Fix.** The restore raises both by a random 1/64 to 1/16 of the unused range, before it registers
the accounts of later bans.

**Test.** `RestoredIdentifierTest.NewIdsFollowThoseThatTheOriginalCityAllocatedLater`.

**Rejected options.** A fixed distance gives two restores of one backup the same ids. A distance by
elapsed time exhausts 26 bits with an old backup. The 64 bits of an id have no room for a
generation.

**Cost.** New ids take about 2 more bytes as varints. Each restore uses 4% of the remaining ids on
average. Two restores of one backup differ only with high probability.

**Later find.** An independent model tester of this fix showed that the ids of staff operations
repeated too. The restore logs itself with the time in milliseconds as its id
(`OperationGetsNoIdOfALostOne`).
