# The TypeScript client rounded a balance above 2^53

- **Found by** an independent model tester of the client libraries.
- **Symptom.** 9,009,000,000,000,509 arrived with 508 at its end.
- **Cause.** Balances were converted with `Number`.
- **Fix.** They follow the rule of script values, and are a `LargeInteger` from 2^53.
- **Test.** `fixed/clients/typescript_rounds_large_balance.js`.
- **Cost.** The declared type changes, which needs an upgrade step in TypeScript programs.
