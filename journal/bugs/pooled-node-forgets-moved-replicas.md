# A pooled node forgot moved replicas

- **Found by** an independent model tester of the operator's procedures.
- **Symptom.** After its configured replicas had moved, a node whose assignment timed out never got another session.
- **Cause.** It returned to the addresses of its command line alone.
- **Fix.** It also dials those that it had learned of the shard that sent the assignment.
- **Tests.** `fixed/nodes/pooled_node_forgets_moved_replicas.js`.
- **Cost.** None.
