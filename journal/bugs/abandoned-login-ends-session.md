# An abandoned login ended a session

- **Found by** an independent model tester.
- **Symptom.** A login waited in `before_login` for a paused district, and applied 5 s after its client had left.
- **Cause.** The node kept a waiting login without its gateway. Inputs and slot queries in a paused district's sockets had the
  same fault.
- **Fix.** Such requests [expire](../session-replacement.md) unless they are repeated.
- **Test.** `AbandonedLoginTest`
