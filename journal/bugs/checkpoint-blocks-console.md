# A checkpoint of a large shard blocked the console

- **Found by** an independent model tester, under load and faults.
- **Symptom.** With a shard of 1.2 GiB, no request was answered for 9 s after each restart of a replica, and for about
  30 s during an erasure.
- **Cause.** The service serialized and synced the shard on its only thread, under the lock of its state. The second
  copy of the state, which an erasure's rewrite or a stopped district starts, was serialized and parsed there too.
- **Fix.** The lock covers only a snapshot, which shares the objects. Another thread writes it, one shard at a time, and
  the log's cursor moves afterwards. An erasure waits for a new checkpoint of each shard before it pauses the history.
  The second copy shares the objects too.
- **Test.** `fixed/console/slow_checkpoint_blocks_console.js`, which hangs the checkpoint's sync instead of filling a
  shard.
- **Cost.** Objects that change during the write are in memory twice.
