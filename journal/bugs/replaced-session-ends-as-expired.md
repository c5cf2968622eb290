# A replaced session ended as expired

- **Found by** an independent model tester of recorded histories.
- **Symptom.** A session resumed after a later login of its character had ended too, and got `expired`.
- **Cause.** Only a replacement by another character was saved. Otherwise the gateway needed the later login's nonce.
- **Fix.** A login of an online character saves `replaced_login_epoch` too, and it covers every earlier epoch. The
  simulator's user model now accepts that change in a login's own transaction.
- **Rejected.** Counting the epochs since the session's: a revoked ticket and a ban raise them too.
- **Incomplete at first.** That field is in the controller section, so a character that was lent at the login, or whose section was full,
  saved nothing. The login's own operation now has `is_replacement`, which saves the epoch in the input state. A loan does not contain
  that state. Older records lack the flag, and so replay as before.
- **Tests.** `fixed/sessions/replaced_session_ends_as_expired.js`, `replaced_lent_session_ends_as_expired.js`
