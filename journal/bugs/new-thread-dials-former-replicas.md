# A gateway's new thread dialled replicas that had left

- **Found by** an independent model tester who reviewed the code.
- **Symptom.** After all replicas had moved, a further thread never got a link or a session.
- **Cause.** Each thread started with the addresses of `--replicas`.
- **Fix.** The main thread's report has the addresses that it knows of every shard, and a new thread starts with those.
- **Tests.** `fixed/operations/new_thread_dials_former_replicas.js`.
