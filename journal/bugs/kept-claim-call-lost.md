# A kept `on_key_claim` was lost when its item changed holder

- **Found by** an independent model tester of the game rules.
- **Symptom.** The handler failed, the player gave the item away, and the corrected handler never completed.
- **Cause.** The call was kept in the holder. Its retry did not find the item, and that refusal was final.
- **Fix.** The call is kept in the item. The scan after a reload or an adoption finds it, and the item's present root retries
  it. A split of the stack does not copy it. A call that an earlier release kept, or that has moved to an overflow account,
  still depends on the former holder (`open/overflowed_claim_call_lost_after_give.js`).
- **Test.** `tests/system/reproductions/fixed/key_claims/kept_claim_call_lost_after_give.js`, which failed before.
- **Cost.** That scan parses each item's server section once more. The call ends with its item.
