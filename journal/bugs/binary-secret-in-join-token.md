# A binary token secret made a join token malformed

- **Found by** an independent model tester of the change to secret files.
- **Symptom.** With a `token_secret` that is not UTF-8, `join-token --gateway` succeeded, and the gateway refused the
  token.
- **Cause.** The field was a Protocol Buffers `string`, which must be UTF-8.
- **Fix.** It is `bytes`, which has the same encoding.
- **Tests.** `fixed/operations/binary_secret_breaks_join_token.js`.
- **Cost.** None.
