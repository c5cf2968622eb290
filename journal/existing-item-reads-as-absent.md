# An existing item read as absent

**Found** in the documents, and reproduced by an independent model tester of the known bugs. Another player's item had
`exists == false` until the handler had read its holder.

**Cause.** Items leave no tombstones, so the log could not locate one.

**Fix.** `ObjectSearcher` asks every shard, and the handler fetches the item's root. Absence needs two rounds with equal answers,
because one round can miss a moving item. A deleted root can't be told from an item, so each leader remembers its latest deletions, which then need no other shard.
Tombstones for items were rejected: they multiply the cost of each crossing, and stored items have none.

**Tests.** `ExistenceTest.ItemIsFoundWithAnyHolder`, `ItemThatKeepsChanging...` and `AbsenceNeedsEveryShard...`.
`TransactionTest.ItemIsFoundOnlyThroughItsRoot` had asserted the defect.

**Cost.** Reading an object that was deleted before the current leaderships takes two round trips to every shard, and waits while any is down.
The first search for an id scans the pending messages and the outbox. A script that relied on other players' items being unreachable must check `holder`.
