# The city served nobody for as long as the lost interval

- **Found by** an independent model tester of sessions.
- **Symptom.** After the loss of 30 s of records, no login or action completed for 30 s.
- **Cause.** The subscriptions of gateways and nodes waited for the log to reach their `minimum_index` again. The first
  guess was the world clock, but a simulated node saved steps without the fix, with or without other shards running.
- **Fix.** A subscription drops its index when the leader's term shows a recovery. `FenceLostRecords` also closes every
  session, because its node has the state of the lost records.
- **Test.** `EventsTest.GatewayDoesNotWaitForTheIndexesThatAForcedRecoveryLost`.
- **Cost.** One takeover per node, also after a forced recovery that loses nothing.
