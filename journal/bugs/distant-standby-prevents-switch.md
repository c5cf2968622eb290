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
