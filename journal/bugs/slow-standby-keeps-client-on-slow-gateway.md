# A slow gateway among other slow ones kept a fifth of its clients

- **Found by** a [model review of the redesign](../redesign-review.md).
- **Symptom.** In the simulator, a gateway with a tenth of a CPU still had 15 of 46 sessions after 24 s, beside two with 60 ms of delay.
- **Cause.** The first guess was the pacing of departures. But the count stopped falling: the remaining clients had their standby on one of
  the other slow gateways, and a client compares only those two.
- **Fix.** A client of a slow gateway avoids a standby for 30 s that is slow too, so the next advised gateway replaces it.
- **Failed attempt.** Doing so only while the gateway tells that client to leave kept 4 sessions: the next advised gateway was the other
  slow one, and each try needed another turn of the pacing. The search now continues for 30 s after such a turn. The gateway was empty after 14 s.
- **Test.** `GatewayControlTest.FaultyGatewayAmongSlowOnesLosesAllOfItsClients`, for C++, and `typescript/slow_gateway_test.js`.
- **Cost.** Up to three further dials in 30 s for each client of a slow gateway. Without `--advertise` a client has no advice, and keeps its standby.
