# A planned restart cleared another node's failure

- **Found by** an independent model tester of the console.
- **Symptom.** node-0 stayed down, node-1 restarted under its own name, and Health said "Everything is running."
- **Cause.** The history saved only failures, so every first session of a process whose name had not failed counted as a
  replacement.
- **Fix.** Its table `nodes` also has the running and the drained nodes. A known name takes its own row, and a new name
  replaces the node that has left last, drained or not.
- **Tests.** `restart_of_other_node_hides_failure.js`, `FailedNodesTest`.
- **Cost.** A new name that follows both a failure and a later drain replaces the drained node, so the failure stays
  until a second one starts.
