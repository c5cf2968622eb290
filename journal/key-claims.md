# Key claims

**Problem.** Seeds 204608 and 300632 left a key reserved for a deleted object, and `merge_stacks` destroyed
an item that had just got a key.

The suspected cause was that a deletion looked for the pending claim only on the item's present holder.
That hole existed, but both seeds delete a root that never had a holder. Their logs show a claim that was
refused, a handler that deleted the object, and a `ClaimKey` for it on shard 0. The claim was a request,
repeated every 100 ms, so one claim could have two outcomes. The merge had a third cause: the log wrote the
key into the object, and its owner never learned of it.

| Option | Why not |
|---|---|
| Mark an object for ever once it has claimed, and always report its deletion | A refused object that lives on can still be granted the key by a late repetition. It also needs a permanent tombstone at shard 0. |
| The relaying leader checks that the object exists | A deposed leader's check is stale, and an item in another shard can't be found. |
| Stamp claims, and keep a bounded number of tombstones with a horizon | Past the horizon a refusal is a guess. |
| Send the outcome to the object as a message | Held objects have no route. |
| Save the claim in the object, send it through the outbox, and only read the outcome (kept) | |

The claim and the deletion can come from different shards in either order. Each claim has exactly two
notices, so one set at shard 0 suffices: the first inserts the id and the second erases it. The same set
proves to a reader that the claim is decided, also at a deposed leader.

An outcome now takes up to a step longer, since owners ask once per step. In exchange a claim no longer
blocks its root's timers while shard 0 is down.

The first version freed the key by the deletion notice of the object's own shard. A borrowed root is deleted
in another shard than that, so the notice could precede the grant. The claim's second notice now frees it.
