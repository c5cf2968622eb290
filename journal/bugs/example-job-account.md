# Anybody could empty the example city's job accounts

- **Found by** a model review of the documented caveats.
- **Symptom.** A new player took a job and withdrew its whole account.
- **Cause.** `withdraw` checked only the job, which anybody can take.
- **Fix.** A member withdraws at most its own deposits, unless a privileged action has made it a manager. A limit per
  player would not stop new guest accounts.
- **Test.** `tests/system/reproductions/fixed/example_city/example_job_account_is_unprotected.js`.
- **Cost.** Two fields in the example.
