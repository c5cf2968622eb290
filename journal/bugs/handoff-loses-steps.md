# At a round trip of 150 ms, each handoff lost steps

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** An NPC fell six steps behind its neighbour at a border.
- **Cause.** A group made up for at most four slots, and for none if it had missed more.
- **Fix.** That limit grows by four of the node's round trips to the leader, up to 1 s. It is unchanged on a local
  network.
- **Test.** `MovementTest.HandoffLosesNoStepAtALongRoundTrip`.
