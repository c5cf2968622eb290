# `drain` confirmed a request that the node never got

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The node's link stalled. `drain` exited with 0, and the node served on in a new session.
- **Cause.** The leader replies when it forwards the request.
- **Fix.** The command and the console poll the status until the node reports its drain, or has left without a
  failure. Otherwise they report a failure or `UNKNOWN`. Resending was rejected: it could drain a restarted node of
  the same name.
- **Test.** `fixed/operations/confirmed_drain_is_lost.js`. The tester's script repeated the stall until `drain` succeeded,
  which it now never does.
- **Cost.** The answer takes one more heartbeat.
