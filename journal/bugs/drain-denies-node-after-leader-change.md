# `drain` denied a node after a leader change

- **Found by** an independent model tester of the fixes to the operator's tools.
- **Symptom.** "no log leader has a node named", although the session was open.
- **Cause.** The new leader knew only attached sessions. It could overlook the successor likewise.
- **Fix.** The client repeats an unanswerable request while the status has an open session of that name. The leader refuses
  only once no live session has yet to attach.
- **Test.** `fixed/operations/drain_denies_node_after_leader_change.js`.
- **Cost.** One status request per shard without the node.
