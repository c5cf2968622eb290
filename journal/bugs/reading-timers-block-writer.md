# Timers that only read an account blocked a player's write

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** With 15,000 timers that read an account and queried, an action on it timed out.
- **Cause.** Each timer reserved the account after its first outdated answer, and all were older than the action.
- **Fix.** While a player's write waits, a background job starts no reservation on its objects. It waits for the writes
  that it finds, and then reserves in any case, so neither side starves.
- **Rejected.** Letting the write ignore later reservations: with a stream of writes, every reader would lose its
  answer.
- **Tests.** `fixed/handlers/reading_timers_block_writer`.
- **Cost.** One more run of each such timer.
