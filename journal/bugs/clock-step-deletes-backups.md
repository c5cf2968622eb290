# A clock step deleted backups and movement

**Found by.** An independent model tester of the core.

**Symptom.** A leader's clock was 8 days ahead for 1.5 s, and all earlier backup files and movement
samples were deleted.

**Cause.** Both retentions were measured from a record's time alone.

**Fix.** They are measured from the earlier of that time and the reader's own clock. A file with a
future time does not end the search for obsolete files.

**Test.** `IndexerTest.KeepsMovementWhileTheLeadersClockIsFarAhead` and
`BackupFileTest.PruningIgnoresAnEndTimeInTheFuture`.

**Cost.** Data with a future time may be kept longer.
