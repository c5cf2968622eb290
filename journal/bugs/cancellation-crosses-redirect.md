# A cancellation that crossed a redirect kept its slot

- **Found by** an independent model tester of [the earlier fix](cancellation-without-character.md).
- **Symptom.** The city's only slot stayed taken for 10 s after `logout()`.
- **Cause.** The libraries ended the session once they had sent the cancellation, but the gateway had closed that connection already.
- **Fix.** Both libraries wait for the gateway's `close`, and repeat the cancellation on each further connection. They ignore frames and
  queue positions meanwhile. That also covers a gateway that fails before it reads the cancellation.
- **Cost.** A `logout` before the first frame takes a round trip, and up to 5 s without a gateway.
- **Test.** `fixed/clients/cancel_crosses_redirect.js`. As an expected failure it dropped every message for good, and timed only the next
  login. The 5 s of an unconfirmed `logout` would have let that pass without a cancellation, so it now times both, and delivers the
  delayed messages after the call. The former library needs 10.3 s.
