# Nodes saved nothing for as long as the lost interval

- **Found by** an independent model tester of sessions.
- **Symptom.** After the loss of 30 s of records, no login or action completed for 30 s.
- **Cause.** Subscriptions waited for their `minimum_index`, and a step needs the feed's doors. The first guess, the world
  clock, needed no change.
- **Fix.** A subscription drops its index when the leader's term shows a recovery. `FenceLostRecords` also closes every
  session, because its node has the state of the lost records.
- **Test.** `ForcedRecoveryTest.NodeServesWithoutWaitingForTheLostInterval`.
- **Cost.** One takeover per node, also after a forced recovery that loses nothing.
