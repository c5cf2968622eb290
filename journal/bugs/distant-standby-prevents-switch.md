# A client never left a cut-off gateway for a standby far from the leader

- **Found by** an independent model tester of the client record.
- **Symptom.** With the standby 280 ms from the leader, input waited for the whole cut of the active gateway, 25 s.
- **Cause.** A switch needed the standby's `is_log_stable`, which a gateway withholds for 1.5 s after each 300 ms without an answer.
- **Fix.** A client also switches once the log has answered its standby over 1.5 s, and has not answered the active gateway.
- **Rejected.** A threshold that follows the gateway's round trip would also call an overloaded gateway stable, and attract clients to it.
- **Tests.** `fixed/sessions/distant_standby_prevents_switch.js` for TypeScript, and
  `GatewayControlTest.ClientLeavesACutOffGatewayForAStandbyFarFromTheLeader` for C++.
- **Not changed.** Such a gateway's own frames still have `is_view_incomplete` at times, since their feed is over 300 ms old.
- **Cost.** None.

## A third gateway far from the leader

- **Found by** an independent model tester of the fix.
- **Symptom.** With both of a client's gateways cut off, it dialled the distant third one and dropped it again, for the whole outage.
- **Cause.** A trial candidate also needed `is_log_stable`.
- **Fix.** It also becomes the standby if the log has answered it 1.5 s later than both others. The rule above then decides the switch.
- **Tests.** `fixed/sessions/distant_third_gateway_is_never_chosen.js`, `GatewayControlTest.ClientLeavesTwoCutOffGatewaysForAThirdFarFromTheLeader`.
- **Cost.** At the end of a log outage, a trial may replace a standby that would have recovered a moment later. The script's two
  simultaneous cuts took 5.1 s, and its two pauses 3.0 s, in one run each.
