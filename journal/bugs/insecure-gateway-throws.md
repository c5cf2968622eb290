# A `ws://` gateway threw on an HTTPS page

- **Found by** a model review of assumptions about libraries.
- **Symptom.** A `SecurityError` left the client's constructor or its timer, which then stopped.
- **Cause.** The constructor of `WebSocket` throws for mixed content.
- **Fix.** It counts as a failed dial. If that happens to every configured gateway, the login ends at once with the
  cause.
- **Tests.** `tests/typescript/session_test.js`.
- **Cost.** None.
