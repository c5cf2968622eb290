# A freed key was refused to the next claim

**Found by** independent model testers of the districts and of scripts. A claim was refused, and nobody had the key, if the deletion was
in the same batch, or in another district whose notice reached shard 0 later. A key that 0.2.0 left reserved for a deleted object stayed taken.

**Cause.** The directory refused on its own state, which can be behind a deletion.

**Fix.** From rules version 4 such a claim is saved as contested. `KeyClaimDecider` refuses it only after a search has found the owner,
and frees the key of an owner that two searches have found absent.

| Option (only reasoned about) | Why not |
|---|---|
| Apply a batch's deletions before its claims | Covers neither another district nor a borrowed root, which is deleted at the restore. |
| Wait until every shard's outbox has drained | Needs all shards for each refusal, and misses loans and 0.2.0's keys. |
| The node claims again if the key has become free | The notice may still be on its way then, and an object's claims lose their order. |

**Tests.** `ExistenceTest.HandlerClaims...`, `ClaimDoesNotOvertake...`, `ClaimFreesAKey...` and `OwnerInAStoppedShardKeepsItsKey`.

**Cost.** A new record type and checkpoint field. A refusal takes up to 50 ms, a round trip and a commit more, and waits while the owner's shard is down.
Until somebody claims a key that 0.2.0 left reserved, `find_by_key` returns its deleted owner.
