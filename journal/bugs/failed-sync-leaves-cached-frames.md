# After a failed sync, cached frames counted as durable

- **Found by** a model that checked the [assumptions about libraries](../library-assumptions.md). Reproduced on a model of
  the page cache, not on a failing device.
- **Symptom.** The restarted replica recovered the entry of the failed sync, and sealed its segment. After a power
  loss, that segment was damaged.
- **Cause.** Linux may mark unwritten pages clean. `posix_fadvise` is only advice, and a killed process never calls it.
- **Fix.** Each start writes the frames from the last sync marker on again, before its sync. It checks them again
  first, since the pages may have been evicted after the scan.
- **Test.** `FailedSyncTest.RecoveredEntryIsDurableAlthoughItsPagesWereClean`.
- **Cost.** One write per start, usually of one marker.
