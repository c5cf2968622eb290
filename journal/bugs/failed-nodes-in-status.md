# The console named no failed node

- **Found by** a model tester in a browser.
- **Symptom.** With 6 of 7 nodes paused, it said "Everything is running."
- **Cause.** A takeover removes the session, whatever its reason.
- **Fix.** Replicas remember for 10 minutes the nodes that were taken over without a drain. The console names those
  without a session in any shard.
- **Tests.** `tests/system/reproductions/fixed/operations/failed_nodes_are_no_problem.js`.
- **Cost.** A machine that is replaced under another name is a problem for 10 minutes.
