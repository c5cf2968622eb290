# A repair executed a return or a mint twice

- **Found by** an independent model tester of the repair.
- **Symptom.** Lost records had executed the command, and its goods had reached another shard. The repair kept the goods
  and delivered the command again, or freed its idempotency key.
- **Cause.** It matched a lost import with lost sendings only by message id, and by the departure of the target.
- **Fix.** A return is dropped if a lost sending is its delivery. Each kept item that lost records have created cancels
  the item of one `mint` of that type and quantity which the shard had imported. A lost order of that type is `UNKNOWN`.
- **Cost.** No saved data links an item to its order. So an equal item that a lost script has created and sent away also
  cancels a `mint`. The repair prints each case.
- **Tests.** `repair_repeats_return.js` and `repair_repeats_mint_of_sent_item.js`
