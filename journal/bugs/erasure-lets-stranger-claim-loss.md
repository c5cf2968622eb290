# A stranger could be given an erased user's loss

- **Found by** an independent model tester of earlier testers' leads.
- **Symptom.** A return of that transfer to any player was no longer refused.
- **Cause.** A party counted as a player only with an account's key, which the erasure deletes.
- **Fix.** An erased character counts as a player.
- **Test.** `fixed/erasure/erasure_lets_stranger_claim_loss.js`.
