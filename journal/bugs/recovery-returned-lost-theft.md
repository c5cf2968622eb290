# The console sent a return again whose transfer was lost

- **Found by** an independent model tester of the console's keys. It was a regression of the resending of pending
  orders.
- **Symptom.** A player paid back 100 that it had never got in the recovered city.
- **Cause.** A return is planned from the history, which had the lost records.
- **Fix.** A return whose sequence is lost ends as `UNKNOWN` again. One that the backlog still carries is open:
  `open/console/backlog_returns_lost_theft.js`.
- **Test.** `fixed/console/recovery_returns_lost_theft.js`.
