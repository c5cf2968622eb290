# A rolling restart reported an event gap in a city without events

**Found by** an independent model tester who followed the deployment guide.

**How it showed.** The replicas restarted one at a time, and 16 s later the gateways did. Every client got the gap flag.

The long audit had once seen a gap 83 ms after a switch, for a login that had seen replicas fail. This cause fits it, and
`EventAudienceTest.NoFlagWithRollingRestarts` shows no such gap. That run itself was not repeated.

**Cause.** A restarted replica reports that it lacks the events up to its checkpoint. A running gateway knew from its feed that there were
none, and ignored the report. Its clients' positions therefore stayed below that index, and the next gateway took the report for a loss.
The relay between shards had no such knowledge at all, so a far gateway raised the flag at once.

**Fix.** A window advances over a gap that is none, and so do the clients' positions. A leader tells the relay every 0.2 s how far its
stream is complete.

**Rejected.** Saving the index of the last event in checkpoints: it needs one per stream, which the replicated state doesn't know.

**Tests.** `fixed/events/rolling_restart_reports_false_event_gap.js`, `EventDeliveryTest.SwitchReportsNoRestartThatThePreviousGatewayHadPassed`,
`EventsTest.RollingRestartOfAFarDistrictCausesNoGap`.
