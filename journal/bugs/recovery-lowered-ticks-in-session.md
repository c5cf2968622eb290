# A session continued after the loss of what it had shown

- **Found by** an independent model tester of the clients.
- **Symptom.** After a forced recovery, a session's tick fell from 45 to 12, and its balance from 600 to 500.
- **Cause.** Only a lost action of the session itself ended it.
- **Fix.** A leader tells where each recovery has cut its log. A gateway ends the sessions whose view has that shard,
  and whose frames have passed that index.
- **Test.** `EventsTest.OnlyASessionThatHasShownALostRecordExpires` and
  `fixed/replicas/recovery_lowers_ticks_in_session.js`.
- **Cost.** After a lossy recovery, nearly every player in or beside that district logs in again.
- **Still open.** A session that also changes its gateway across the recovery is compared only by its index and its own
  tick.
