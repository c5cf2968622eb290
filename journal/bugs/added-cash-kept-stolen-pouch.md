# One added coin kept a stolen pouch out of its return

- **Found by** an independent model tester of returns. It was a regression of the return of confirmed goods.
- **Symptom.** The return moved an empty bag, and the thief kept a pouch with 130 rings.
- **Cause.** Without recorded contents, any addition to an item excluded the whole item.
- **Fix.** The return subtracts only the added units and cash.
- **Test.** `fixed/returns/added_cash_keeps_stolen_pouch.js`.
