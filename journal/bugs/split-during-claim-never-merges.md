# Units split during a key claim never merged

- **Found by** an independent model tester of the fixes to the game.
- **Symptom.** `merge_stacks` refused two parts of one stack with `wrong_kind`.
- **Cause.** `split_stack` copied the [script version of the claim](given-item-skips-claim-handler.md), but
  not the claim, whose outcome clears that version.
- **Fix.** The split and the outcome clear it with the same function.
- **Test.** `fixed/key_claims/split_during_claim_never_merges.js`, which failed before.
- **Cost.** One parse of the server section per split of a stack with a claim.
