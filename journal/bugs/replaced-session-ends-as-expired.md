# A replaced session ended as expired

- **Found by** an independent model tester of recorded histories.
- **Symptom.** A session resumed after a later login of its character had ended too, and got `expired`.
- **Cause.** Only a replacement by another character was saved. Otherwise the gateway needed the later login's nonce.
- **Fix.** A login of an online character saves `replaced_login_epoch` too, and it covers every earlier epoch. The
  simulator's user model now accepts that change in a login's own transaction.
- **Rejected.** Counting the epochs since the session's: a revoked ticket and a ban raise them too.
- **Limit.** A character that is lent at that login, or whose controller section is full, saves nothing. A lent one can change only
  its login, which would need a new field. `open/clients/replaced_lent_session_ends_as_expired.js` is expected to fail.
- **Test.** `fixed/sessions/replaced_session_ends_as_expired.js`
