# A cut-off gateway opened a locked stash

- **Found by** an independent model tester of the record of clients' requests.
- **Symptom.** 3 s after a stash was locked, a gateway without a link to its shard answered a new inspection with its
  former contents.
- **Cause.** Only a holder that the mirror lacked waited for a stalled feed.
- **Fix.** A new inspection also waits while its holder's feed is stalled.
- **Tests.** `fixed/views/locked_stash_is_inspected_while_cut_off.js`.
- **Cost.** That inspection has no answer until the feed resumes.
- **Found by a model tester of the fix.** A holder out of range waited too. It is refused again
  (`fixed/views/distant_inspection_waits_for_stopped_district.js`).
