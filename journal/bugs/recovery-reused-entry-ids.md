# A forced recovery reused the ids of history entries

- **Found by** an independent model tester of the clients and connectors.
- **Symptom.** A webhook's receiver that skipped handled ids dropped 960 of 980 orders that were saved after the
  recovery.
- **Cause.** An id has the log's id and index, and a recovery keeps the one and reuses the other.
- **Fix.** The id of a later entry also depends on the term of the latest recovery, which every history of the log
  agrees on.
- **Test.** `fixed/webhooks/recovery_reuses_entry_ids.js`.
