# Finished claims delayed later ones

- **Found by** an independent model tester of key claims. It was a regression of the fix for absent claimants.
- **Symptom.** After 60,000 records had claimed keys, each `on_key_claim` waited up to 11.7 s.
- **Cause.** A record became dormant before the poll that would have dropped its claim, so the claim stayed as an absent
  one.
- **Fix.** A claim is erased with its outcome. An absent one stays only while every claim has its turn in each step.
- **Failed attempts.** The second rule alone left a delay of 5.4 s, until one pass had dropped the finished claims.
- **Test.** `fixed/key_claims/finished_claims_delay_key_claims.js`.
- **Cost.** Beside over 256 open claims, a claimant that keeps leaving can wait again.
