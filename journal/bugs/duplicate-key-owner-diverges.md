# Replicas disagreed on the owner of a duplicate key

- **Found by** a model developer, by reading.
- **Cause.** The last insertion won, and a checkpoint has another order than the log. Removing either owner freed the key, until a restart
  indexed the other. So did the deletion of another shard's copy of an object.
- **Fix.** The index keeps every owner, and answers with the highest id. A notice frees no key that a resident object has.
- **Tests.** `KeyIndexTest` and `DuplicateKeyTest`.
- **Cost.** No format changes.
