# The example's trade kept two faults of the built-in one

- **Found by** an independent model tester of the fixes of scripts and rules.
- **Symptom.** `/accept` took the item of a frozen seller, and eight accounts blocked every other `/offer`.
- **Cause.** `trade.lua` has its own rules.
- **Fix.** It checks the seller, and a full buyer loses the oldest offer of the seller with the most.
- **Test.** `example_frozen_seller_trades.js` and `example_accomplices_fill_offer_slots.js` in
  `tests/system/reproductions/fixed`, which failed before.
- **Cost.** None.
