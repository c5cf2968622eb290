# `drain` inferred its confirmation from the status

- **Found by** an independent model tester of the fixes to the operator's tools.
- **Symptom.** It succeeded for a stalled node that the pool was moving. It failed if the drained node restarted between
  two status requests, which was a regression of [the first fix](confirmed-drain-is-lost.md).
- **Cause.** A move also sets `is_draining`, and the command matched the name, not the session.
- **Fix.** The node answers `DrainNode` with a `DrainNode`, and the leader then repeats its reply to the administrator.
- **Test.** `AdministrationTest.RepeatsTheDrainReplyAfterTheNamedNodeAcknowledgesIt`, and `fixed/operations/confirmed_drain_is_lost.js`,
  which is now the tester's stricter version.
- **Cost.** A leader change within that round trip leaves the drain unconfirmed. Nodes may send one more message type.
