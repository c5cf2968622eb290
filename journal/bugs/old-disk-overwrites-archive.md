# A replica on an older disk overwrote its archive

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** `dump` had 4 of 160 events, and exited with 0.
- **Cause.** The replica reused segment numbers, and the archive replaced files of the same name.
- **Wrong guess.** The script's replica had archived no segment at all, because the cursor of a history that never ran kept
  them in the data directory. A unit test showed the replacement. Such segments are now archived too.
- **Fix.** Each trim first moves the archive's diverged files to a branch directory, and no write replaces another file.
  Readers ignore archived numbers above the data directory's. `dump` fills a gap from any directory of the archive that
  has its last record.
- **Failed attempts.** Three designs were rejected on paper. A new replica id would discard every replica of a cluster
  that is rolled back as a whole. Rolling the data directory forward from the archive is wrong in that case too. A check
  at the start would wait for a hung archive. Records that were only on the replaced disk are in no archive of that
  replica, so `dump` also reads those of the others.
- **Test.** `DataDirectoryTest.OlderCopyReplacesNoArchivedFile`, `fixed/replicas/old_disk_overwrites_archive.js`.
- **Cost.** Each trim lists the replica's archive.
