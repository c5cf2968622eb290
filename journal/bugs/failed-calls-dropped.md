# Failed handler calls were dropped

- **Found by** an independent model tester of the known issues; the manual admitted both cases.
- **Symptom.** After the correcting reload, `on_message_return` completed 7 of 20 times, and `on_login`
  1 of 3 times.
- **Cause.** An object kept 8 KiB of failed calls and dropped the rest. A login or a zone change replaced
  a kept one.
- **Fix.** Excess calls move to a new account, which stays live, fetches the object for each retry, and is
  deleted after the last. Logins and zone changes wait behind a kept one. They alternate, so one counter
  stores any number of them. Each retries the kept call, so a full inventory doesn't hold them until a reload.
- **Rejected.** Leaving a returned message in the log keeps its goods from their owner, and 256 of them
  block the object's other messages, such as a ban. Running a later logout at once would make the retried
  login the last call for an offline player.
- **Tests.** In `ScriptFailureTest`: `KeepsMoreFailedCallsThanFitInTheirObject`,
  `LoginsAndLogoutsAlternateAfterAFailedLogin` and `NextLoginRetriesAFailedOneWithoutAReload`. All failed before.
- **Cost.** One live account per 8 KiB of failed calls. While a character's `on_login` fails, its
  `on_logout` waits, and the reverse. A late `on_login` may find the character offline.
