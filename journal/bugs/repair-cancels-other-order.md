# A repair counted one minted item twice

- **Found by** an independent model tester of the operator's tools. It was a regression of the rule that a repair repeats no `mint`.
- **Symptom.** Two orders minted a painting each for Bob and Carl, and Bob left the district, all in lost records. Carl got none.
- **Cause.** The repair omitted Bob's order because he had left. It then took his painting as the outcome of the only order that remained.
- **Fix.** The omitted orders account for created items too. An order for an item's sender is matched first, for all items.
- **Test.** `fixed/backup/repair_cancels_other_players_order.js`.
