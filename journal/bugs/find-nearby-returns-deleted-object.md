# find_nearby returned an object that the actor's previous action had deleted

**Found by** an independent model tester of the client record. A crate was deleted or teleported far away, and the same player's
next action found it at its former position.

**Cause.** Once the partition no longer stored the object, the search used its ghost, which is that of the last saved batch.

**Fix.** A partition lists the roots that it has created, moved or deleted, and no longer has. A later search near one waits
until that change is saved and the feed has answered a probe.

**Tests.** `fixed/handlers/search_returns_deleted_object`.

**Cost.** Such a search waits for a step and a commit.
