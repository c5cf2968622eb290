# A stopped shard blocked messages between running ones

**Found by** independent model testers of the districts and of the clients' record. A ban or a payment got `ok`, and had no
effect while a district that its target had once passed through was down.

**Cause.** A message followed tombstones from the shard in the target's id, and an outbox entry can't be taken back.

**Fix.** From rules version 4 a new message for another shard stays pending. `TargetLocator` finds the target, asking every
shard after 250 ms, and `RecoverMessages.routes` forwards the message directly. A route is only a hint: the receiver routes
by its own state, as before.

| Option (only reasoned about) | Why not |
|---|---|
| Put the shard from the action's `TargetReply` into the message | Scripts' messages and returns have no such reply. |
| Hold messages only for shards that are known to be silent | Those sent before the detection stay blocked. |
| Update every tombstone at each crossing | More records per crossing, and the shard in the id is still needed. |

Messages now wait in their target's queue, where stamping the items of one moved it behind later messages of its batch.
That order is corrected too. The first version hid the waiting messages from `log_outbox_wait_seconds`, which an existing test showed.

**Tests.** `OutageTest.PaymentAvoids...` and `ScriptMessagesArriveInOrder...`. `BorderTest.APayeeIsFound...` had asserted the delay.

**Cost.** At least one round trip and one commit in the sender's shard, instead of one commit per shard on the detour.
250 ms more if the tombstones lead to a stopped shard. Throughput was not measured.
