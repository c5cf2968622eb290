# Readers were not told of lost entries

- **Found by** an independent model tester of the console. The webhooks' part was a known issue.
- **Symptom.** A page of `events` lacked 74 of 200 dropped events without `has_gap`. A webhook had no such flag at all.
- **Cause.** Only gaps of the log were saved by sequence, and the sender ignored the page's flag.
- **Fix.** A source drops its oldest events, so one range of sequences per source covers them. A page has the flag if it
  overlaps a range of its names. A restore and the migration derive the ranges from the neighbouring sequences. Webhooks
  get the flag, at once even without an entry, since the cursor passes the gap.
- **Test.** `fixed/history/dropped_events_lack_gap_flag.js`, `fixed/webhooks/webhook_is_not_told_of_gap.js`,
  `EventBudgetTest.OnlyAPageThatLacksDroppedEventsOfItsNamesHasAGap`
- **Cost.** A page between two dropped events of one source has the flag too.
