# `loginTimeoutMs: Infinity` ended a login after 1 ms

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** The login ended as `login_timeout`.
- **Cause.** `setTimeout` fires at once from 2^31 ms.
- **Fix.** The timer is capped at 2^31 - 1 ms, about 25 days.
- **Test.** `fixed/clients/infinite_login_timeout_ends_login.js`.
