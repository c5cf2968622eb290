# An old disk and a second lost disk lose entries without an error

- **Found by** a model that read the journal. Reproduced in the Raft simulator:
  `RaftIdentityTest.KnownDefectOldDiskAndEmptyDiskLoseAnEntryWithoutAnError`.
- **Symptom.** A and B commit an entry while C is down. A returns on an old disk, B on an empty one. All three elect
  a leader without the entry.
- **Why there is no fix.** No disk has the entry, so only a refusal could be gained. But the three disks equal those of
  a shard that stopped before the entry and then lost only B's disk. That single fault must recover by itself, and
  a refusal would lead to a forced recovery with the same result. Five voters tolerate both faults.
- **Both histories.** `RaftIdentityTest.OldDiskAndEmptyDiskLeaveNoTraceOfAnEntry` runs the shard with and without the entry, and finds the
  remaining disks equal.
