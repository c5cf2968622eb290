# find_by_key gave an outdated answer

**Found by** independent model testers, of the log and by reading the code. A lookup missed a confirmed claim, returned an
object that the actor's previous action had deleted, and returned an erased character, which then received a payment.

**Cause.** A reply had no request number, so every job that waited for the key took it. The node did not send its
transactions first, and shard 0 answered without a barrier. The node's cache assumed that only a deletion frees a key.

**Fix.** A lookup is a numbered query. It reads the node's own shard, whose outbox may have freed the key, and then shard 0
after a barrier. A cached owner counts only while it has the key and is not lent. A node also remembers
the borrowed objects that it has deleted, because their keys are freed only after the loan.

**Tests.** In `fixed/key_claims/`: `key_lookup_gets_earlier_reply`, `key_names_deleted_object`,
`key_names_deleted_borrowed_object` and `find_by_key_returns_erased_character`.

**Cost.** A lookup that the node can't answer takes a commit of shard 0.

A deletion in a third shard was [fixed later](key-names-object-deleted-elsewhere.md).
