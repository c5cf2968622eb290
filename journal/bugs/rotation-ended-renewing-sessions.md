# A rotation of the token secret ended sessions that renewed their tokens

- **Found by** an independent model tester of the rotation. It was a regression of that change.
- **Symptom.** Sessions ended if the login service or a second gateway adopted the secret a moment later.
- **Cause.** A client ended its session at the second rejection.
- **Fix.** A running session renews for 30 s, at most once a second after the first. `Close.is_final` marks the
  rejections that no token cures, which end it at once.
- **Test.** `fixed/operations/rotation_ends_renewing_sessions.js`, and the last expectation of
  `rotation_keeps_leaked_secret.js`, which is back.
- **Cost.** A session with a wrong secret ends after 30 s instead of at once.
