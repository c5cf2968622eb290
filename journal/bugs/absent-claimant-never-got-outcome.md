# A claimant that kept leaving never got `on_key_claim`

- **Found by** two independent model testers.
- **Symptom.** The handler did not run for an item of a player who was borrowed again and again, or for an account that
  four districts used.
- **Cause.** A partition forgot a claim and its answer when the claimant left, and asked only at a step.
- **Fix.** It keeps asking for 200 steps, and runs the handler when the claimant is back.
- **Test.** `fixed/key_claims/loans_starve_key_claim.js`, `moving_account_never_gets_key_outcome.js`.
