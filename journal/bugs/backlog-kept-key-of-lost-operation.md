# A lost order kept its key behind a pending one

- **Found by** an independent model tester of the console's keys.
- **Symptom.** After a forced recovery, a repeated mint got status 200 without its money.
- **Cause.** A login with a backlog rolled nothing back. That guard was needless: the first frame gives the character's
  next sequence either way.
- **Fix.** Every login rolls back the finished operations from that sequence on.
- **Test.** `fixed/console/backlog_keeps_key_of_lost_operation.js`.
