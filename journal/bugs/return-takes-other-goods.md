# A return took a bag's later contents, or a third party's units

- **Found by:** a model review of the documented limits.
- **Symptom:** A bag returned with the thief's own ring. A pizza was taken from a bystander although the thief had four.
- **Cause:** The command moves a whole item, and the plan followed only the queue order.
- **Fix:** The plan takes from the receiving stack first. The tracer exchanges the identities of those units and the traced ones, so that a second victim's trace leads to the third party, and not to the first victim. The return of a bag with later contents is refused.
- **Test:** `tests/system/reproductions/fixed/returns/return_takes_other_goods.js`. `UnitTracerTest.ASubstituteExchangesItsIdentityWithTheReturnedUnit`.
- **Cost and limits:** A trace reads every later entry of the receiving stack. The thief's other stacks are not substitutes. Returning a bag without its later contents came [later](return-of-filled-bag-is-refused.md), and replaced the refusal.
