# A waiting login ended at its second token's expiry

- **Found by** an independent model tester of the client libraries.
- **Symptom.** A login that waited for the log ended as `token_rejected`.
- **Cause.** Only a welcome or a queue position counted as the acceptance of a renewed token.
- **Fix.** Every heartbeat does.
- **Test.** `fixed/clients/second_token_expiry_ends_login.js`.
