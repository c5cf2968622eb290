# A pending order never ran after a forced recovery

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** An order with status 202 ended as `UNKNOWN` for good, because the recovery had lost an earlier one.
- **Cause.** The console took a backlog above the character's sequence for that of another world.
- **Fix.** If the service character is the same and has acted, such an operation has not applied. It gets a new sequence
  and is sent again.
- **Test.** `fixed/console/recovery_keeps_key_of_pending_order.js`.
- **Cost.** If the recovery has lost all of that character's actions, the world looks new, and the result stays
  `UNKNOWN`.
