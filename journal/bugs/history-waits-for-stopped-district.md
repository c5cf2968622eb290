# A stopped district stopped the history of the others

- **Found by** an independent model tester of the operator's tools; it was a known issue.
- **Symptom.** If shard 1 stopped before the console had read its payment to district 0, no later entry of district 0
  could be read.
- **Cause.** The only index was the causally ordered one.
- **Fix.** A [provisional history](../provisional-history.md) serves the queries that need no order. That file shows why
  cursors, returns by transfer and backups must wait.
- **Test.** `fixed/history/history_waits_for_stopped_district.js` and `stopped_district_hides_later_history.js`
- **Cost.** During such an outage the console writes a second database, which starts with a copy of the keys.

## Omissions of the provisional history

An independent model tester found two. A page dropped its surplus provisional entries without a flag, and now has
`has_more` and `has_more_provisional`. A scene lacked the movement window that was open when the history stalled, which is
now written first. The tests are `provisional_history_omits_entries_silently.js` and
`provisional_scene_omits_movement_before_outage.js`.

That tester also found that a console which started beside a fenced district answered 503 for every district. A fenced shard
answers, so the history did not count as stalled; it now does. Test: `fenced_district_stops_restarted_console.js`.

If a district stopped during an erasure's rewrite, the provisional entries began after the rewrite, because the copy of the
state had run ahead. It now starts again from the history's state, so `object` steps back for a moment, and for the stopped
district until it returns. Test: `outage_during_erasure_hides_entries.js`.
