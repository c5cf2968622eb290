# A session whose `getToken` always failed never ended

- **Found by** an independent model tester of goods and scripts. It was a regression of the retry after such a failure.
- **Symptom.** A pending action had no outcome after 55 s.
- **Cause.** Each failure allowed another renewal.
- **Fix.** The [30 s of a rotation](rotation-ended-renewing-sessions.md) bound the renewals.
- **Test.** `fixed/clients/failing_token_request_never_ends_session.js`.
