# A repair lost the items that lost records had taken from a visitor

- **Found by** the model that wrote the repair, by reading it.
- **Symptom.** A script took an item from a borrowed player, or a visitor gave one away and left. The shard lost those
  records, and after `restore --from-replicas` the item was in no shard and in no printed line.
- **Cause.** The repair skips a lost import whose loan or group has left again. That was the only copy of the item.
- **Fix.** An item that such imports have brought more often than lost records have sent it away, and that has no other
  copy, goes to a recovery account. Without that count, an item that was deleted after its departure would come back.
- **Rejected.** Giving it back to the player, who may have kept its price.
- **Tests.** `RepairRecoversAnItemThatLostRecordsTookFromALoan`, `RepairRecoversAnItemThatAVisitorHasLeftInLostRecords`
  and `RepairRevivesNoItemThatHasLeftTheShardAgain` of `ForcedRecoveryTest`.
- **Cost.** An item that lost records had deleted is recovered too, so staff must decide who gets it.

## Two wrong counts

An independent model tester of that fix found them. A lost lending counted as a departure, although its return arrived
again; it now cancels out. An item that lost records had created left before it entered, so the counts were equal although
it stayed; an id of the shard itself now counts as one entry. The tests are `repair_loses_item_of_borrowed_recipient.js`
and `repair_loses_item_that_came_back.js`.

The same tester showed the cost above, with [a merged stack](repair-recovers-merged-stack.md).
