# A message stayed pending after its district had no node

- **Found by** an independent model tester of the operator's procedures.
- **Symptom.** An `unban` or a payment for an offline player that arrived while its district had no node stayed pending
  after the node returned. 0.3.0 has it too.
- **Cause.** The leader dropped a target that it could not wake for lack of a partition. It scans the targets at a
  node's attachment, which precedes that node's first partition. A rejected `Wake` was not repeated either.
- **Fix.** Such targets wait for a partition. A target that has messages one second after its `Wake` is examined again.
- **Tests.** `fixed/districts/message_stays_pending_after_node_outage.js`.
- **Cost.** One lookup per woken target.
