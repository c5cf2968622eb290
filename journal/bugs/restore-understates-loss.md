# A restore understated its loss under clock skew

- **Found by** an independent model tester of earlier leads.
- **Symptom.** With one shard's clock 5 s ahead, `restore --at T` printed that changes after T may be missing. So were 19 payments from before T.
- **Cause.** It printed the requested time before the replay, which ends each shard where its dependencies end.
- **Fix.** It prints the earlier of that time and the shards' last restored records.
- **Cost.** The line appears after the replay.
- **Test.** `fixed/backup/restore_understates_loss_with_skew.js`.
