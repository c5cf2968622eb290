# A log reader stalled just below a replica's checkpoint

- **Found by** a model that fixed other bugs, through an intermittent test failure.
- **Symptom.** `RareCheckpointTest.KeepsStartingWhileItsReplicaIsBehindItsDatabase` hung in 3 of 75 runs.
- **Cause.** In the run whose files were kept, the killed replica had a checkpoint at index 535, and its
  last sync marker said 531. Without a quorum it reported 535 as applied, but served only up to the marker.
  A first guess, trimming before the reader's cursor existed, was wrong.
- **Fix.** The entries up to the loaded checkpoint count as committed.
- **Test.** `CommittedScanTest.CheckpointCommitsTheEntriesAfterTheLastSyncMarker`, which also asserts the
  empty result without the checkpoint.
- **Cost.** None.
