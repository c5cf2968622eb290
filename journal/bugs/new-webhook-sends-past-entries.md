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

## Two faults of that fix

An independent model tester found both.

- **A restarted replica reported its checkpoint's index,** which became the start. The index is now
  that of the console's own cursor record, and the time alone decides until that is saved. Test: `webhook_added_in_restart_sends_past_entries.js`.
- **After the loss of the console's disk every name was new,** so its backlog was skipped without a flag. The file now
  always exists. If both it and the history are missing, a start is no later than the first cursor record of a console
  (a first attempt took that of `init` for it).
  So a name that is really new then gets earlier entries too. Test: `lost_console_disk_skips_webhook_entries.js`.
- **After `restore --from-replicas` a webhook lost its backlog without a flag,** because its cursor started after the gap. The
  repair now registers the names of `webhook_starts.json` before it. Test: `repair_hides_gap_from_webhook.js`. A backup that has no
  history names no webhook, so the first ones that are configured after its restore get `has_gap`, even if they are new. Test:
  `restore_without_history_hides_gap.js`.

## Two faults of those fixes

An independent model tester of the operator's tools found both.

- **The first webhook of a repaired city got a gap message for each page of old events.** A city without webhooks looked like one that had lost
  their names. The repair now saves that it knows all names. After a restore without a history, a page that ends before the start no longer reports its
  dropped events. Test: `late_webhook_reports_old_gaps.js`.
- **A restart before the first contact with a replica skipped the backlog after a lost disk.** That the disk was new was only in memory. Each start in
  `webhook_starts.json` now has it. Test: `second_start_skips_webhook_entries.js`.
