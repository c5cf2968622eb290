# A logout overtook the last results

- **Found by** an independent model tester of the clients.
- **Symptom.** With a stalled downlink, the session ended as logged out, and the promise of an applied action rejected.
- **Cause.** The gateway forwarded the logout once the results were written, and the next gateway sends no frame to an
  ended session.
- **Fix.** The gateway waits until the client has acknowledged those bytes. The libraries send the logout after the last
  result, so that it carries the acknowledgement.
- **Tests.** `SessionSurvivalTest.ResultPrecedesTheLogoutAfterAStalledDownlink` and
  `LogoutWaitsUntilTheClientHasReadItsResults`.
- **Cost.** A logout with pending actions takes a round trip more; with a client of 0.3.0, up to 500 ms more.
