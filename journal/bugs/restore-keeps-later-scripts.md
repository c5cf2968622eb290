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

**Cities that were already restored.** The fix did not repair them, since `apply` compared only version
numbers. It now compares the definitions if a shard's version is not lower, and raises shard 0's version
until the copy is accepted. After a concurrent apply that proposal is stale, so it reverts nothing.
`WorldCommandsTest.ApplyReplacesADefinitionThatShard0NeverHad` shows it. It costs one record per skipped version.
