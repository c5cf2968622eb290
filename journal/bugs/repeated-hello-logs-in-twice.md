# One login ran `on_login` twice

- **Found by** an independent model tester of the record of clients' requests.
- **Symptom.** A gateway crashed after a login was saved and before its welcome. The handlers ran as login, logout,
  login.
- **Cause.** Each gateway session drew its own salt for the login nonce, so it could not recognize the saved login of an
  earlier `hello`.
- **Fix.** Clients send one random `login_id` in each `hello` of a login, and the gateway uses it as the salt. A
  connection that finds its login saved sets `has_event_gap`. Clients of 0.3.0 send none, and log in again.
- **Tests.** `fixed/sessions/gateway_crash_repeats_on_login.js` and `SessionSurvivalTest.RepeatedHelloContinuesTheSavedLogin`.
- **Cost.** One field of the client protocol. Two consecutive logins of an account share a session with a probability of
  1 in 2^24.
