# A session expired beside a healthy gateway

- **Found by** an independent model tester who checked a record of requests.
- **Symptom.** After a standby's gateway had been down for a minute, the active one was cut off, and the session
  expired.
- **Cause.** The TypeScript client kept the standby's 60 s backoff while its active gateway made no progress. The C++
  client redials within 0.5 s.
- **Fix.** After 1 s without progress, the active connection's backoff applies.
- **Tests.** `tests/system/reproductions/fixed/sessions/standby_backoff_ends_session.js`.
- **Cost.** More failed dials while a gateway and the log are both down.
