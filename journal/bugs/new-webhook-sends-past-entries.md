# A new webhook got earlier entries

- **Found by** an independent model tester of the console.
- **Symptom.** At the console's first start it got the whole log. One that was added during a downtime got that
  downtime's entries.
- **Cause.** The cursor started at the end of the database, which was behind the log.
- **Fix.** A name's start has the console's time and each shard's first reported index, and an entry is omitted only if
  it precedes both. The time alone loses entries if the clocks differ, and the index alone if a shard answers late.
- **Rejected.** Keeping the start in the history: every name is new to a rebuilt one, so it would lose the entries that
  were not delivered yet.
- **Test.** `fixed/webhooks/first_webhook_sends_past_entries.js` and `added_webhook_sends_backlog.js`
