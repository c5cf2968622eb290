# The return of a filled or repacked bag was refused

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief blocked the return of a bag by adding anything, or by taking goods out and putting them back, alone or in a pouch.
- **Cause:** The command could only move a whole bag, so the planner refused after any entry into it.
- **Fix:** `OriginTracer` follows the present contents backwards to the transfer. The command lists those that were in the bag then, and the node leaves all else with the holder. Cash has no order: a withdrawal takes added cash first, and a deposit first replaces what the same root has withdrawn.
- **Rejected:** Net sums by name had [taken bystanders' goods](bag-return-takes-bystander-goods.md). A forward trace needs the contents at the transfer, whose index rows the event limits may drop.
- **Test:** `return_of_filled_bag_is_refused.js`, `return_of_repacked_bag_is_refused.js`, `removed_pouch_blocks_bag_return.js` and `returns_agree_with_model.js --bags` in `tests/system/reproductions/fixed/`. Three scripts that expected the refusal now expect status 200, and check who has the goods.
- **Cost and limits:** The new field `Restore.contents`, of at most 15,000 bytes. The holder needs a slot for each item that stays. Contents that are outside the bag are not fetched. Units that pass through the thief's own stack follow the queue order, so what comes back may count as the thief's.
