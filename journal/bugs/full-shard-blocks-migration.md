# A migration that a full shard had refused was never repeated

- **Found by** an independent model tester of the client record.
- **Symptom.** After deletions had made room, the queries of the type still waited.
- **Cause.** The node dropped the object from its queue, like one whose script fails.
- **Fix.** It queues such objects again when the shard is no longer full.
- **Tests.** `FieldEditTest.MigrationThatAFullShardHasRefusedIsRepeated`.
- **Cost.** None.
