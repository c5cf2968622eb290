# A hung disk raised no alert

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With hung syncs on up to all replicas, `log_tolerated_failures` stayed 1 and every `/readyz` 200.
- **Cause.** Both used `is_verified`, which never reverts while a replica answers.
- **Fix.** With a `SyncLag` above 10 s a replica is unready, and the status reports it as unverified, like a paused
  one. Raft's own verification is unchanged.
- **Test.** `fixed/replicas/stalled_disk_raises_no_alert.js`.
- **Cost.** None.
