# A duplicate key makes a checkpoint unloadable

- **Finder.** An independent model tester of the recovery fixes.
- **Symptom.** A forced recovery of shard 0 lost the registration of a character in shard 1, so the next login created a
  second one with the same key. Once both were dormant in shard 1, all of its replicas exited at their next start:
  `dormant object 4194304 repeats an id or a key`.
- **Cause.** An import accepts a taken key, and so does the loader of a checkpoint's unpacked objects. The loader of packed
  groups also validates `CreateWorld`, and refused it for both callers.
- **Fix.** Only an initial world must have unique keys. Refusing the import instead would block the route between the two
  shards, and would not help a checkpoint that is already written.
- **Tests.** `DormantTest.CheckpointWithADuplicateKeyLoads` failed before. The key case of `InconsistentPackedGroupIsRefused`
  became `InitialWorldWithADuplicatePackedKeyIsRefused`.
- **Cost.** No format changes. Later fixes [restore lost keys](forced-recovery-loses-keys.md), and
  [make the owner equal](duplicate-key-owner-diverges.md) between replicas.
