# A changing reference starved a fetch

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** An action that read an auction's top bidder borrowed one bidder after another, for over 5 s.
- **Cause.** Only an outdated query made a job reserve what it had read.
- **Fix.** So does a run that asks for a new object instead of the one that it has fetched.
- **Tests.** `fixed/handlers/changing_reference_starves_fetch`.
- **Cost.** Writers of the reference then wait for one fetch.
