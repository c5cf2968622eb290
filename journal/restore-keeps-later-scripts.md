# A restore kept later scripts in one district

**Found by.** An independent model tester of the operator's tools.

**Symptom.** With 2 s of clock skew or a paused follower, shard 1 was restored with a definition
that shard 0 lacked, and `apply` never replaced it.

**Cause.** A copied `change_definition` did not depend on shard 0's original.

**Fix.** `has_dependencies_applied` has that dependency. Existing backups may store the copy first,
so the replay queues a record until its dependency is applied, instead of stopping the shard, with
or without `--at`.

**Test.** `RestoredCutTest.StopsBeforeTheCopyOfADefinitionThatIsAfterTheTime` and
`AppliesTheCopyOfADefinitionOnlyWithItsOriginal`.

**Rejected options.** Adding only the dependency would have cut off a shard of an existing backup at
its first early copy.

**Cost.** A reader holds back a shard after an `apply` until it has read shard 0's record.
