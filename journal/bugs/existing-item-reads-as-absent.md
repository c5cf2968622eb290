# An existing item reads as absent

**Found** in the documents, and reproduced by an independent model tester of the known bugs. Another player's item has
`exists == false` until the handler has read its holder. The behaviour stays, and the property is now named `is_accessible`.

**Cause.** Items leave no tombstones, so the log can't locate one.

**Failed attempt.** `ObjectSearcher` asked every shard, and the handler fetched the item's root, or waited for the delivery of its
message. An independent model tester of that change found four regressions:

| Regression | Cause |
|---|---|
| A timer that read an item in a message was discarded with its payment | The wait ended after 20 s with a final refusal. |
| A message handler and a later message with its item deadlocked for 20 s | A root's script messages wait behind its waiting handler. |
| A client sold another player's item | The manual of 0.3.0 lets a script use `exists` as its ownership check. |
| A read of a deleted object blocked a player's handlers while an unrelated district was down | Absence needed every shard, and a deleted root can't be told from an item. |

Any fix that changes `exists` has the third regression. Finding any item needs a new function, which scripts opt into.
Tombstones for items were rejected: they multiply the cost of each crossing, and stored items have none.

**The rename.** The name promised more than the engine knows. `validate` finds `.exists` among a script's tokens, and a read at run time
is an error that `pcall` can't catch. A node doesn't make the first check: after an upgrade it would refuse every action of a city
whose saved scripts have the former name in one handler.

**Tests.** `SourceChecksTest` covers the rename. Against the regressions: `TransactionTest.ItemIsFoundOnlyThroughItsRoot`,
`ExistenceTest.ItemOfAnUnreadRoot...` and `AbsenceNeedsNoUnrelatedShard...`, `fixed/game_rules/client_names_foreign_item.js` and
`fixed/handlers/message_waits_for_later_message.js`.
