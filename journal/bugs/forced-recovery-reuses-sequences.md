# A forced recovery reused outbox sequences and ids

- **Found by** an independent model tester of sessions.
- **Symptom.** After a recovery that lost an export or a forwarded message, the next traveller was deleted and the next
  payment never arrived. Lost character and session ids were issued again too.
- **Cause.** The counters returned to the survivor's values. The destination took the new entries for repetitions and
  acknowledged them.
- **Fix.** The first record after a recovery, `FenceLostRecords`, skips ids and raises the sequences to the wall time in
  microseconds. Asking the other shards for their counters was rejected: the shard could not seal while one is down. A
  base derived from the term was rejected: it repeats if the survivor has missed an earlier recovery. An import no longer
  skips a group with a new sequence for its low epoch; it raises the epoch.
- **Tests.** `ForcedRecoveryTest.TravellerArrivesAfterALostExport`, `PaymentArrivesAfterTheSourceLostAMessage`,
  `LostIdsAreNotIssuedAgain`.
- **Cost.** A record type. Each recovery uses 1/64 of the unused ids, and later sequences take 8 bytes.
