# An invoke waited for a district without a node

- **Found by:** an independent model tester.
- **Symptom:** An `invoke` whose target had no node delayed a later kick elsewhere.
- **Cause:** The console checked only the shard's leader.
- **Fix:** It also waits for an open node session in its copy of the state, and answers 503 at the deadline. That alone failed the test: the copy is up to 100 ms behind the leader's status, so the check first waits for an outage that `status` has reported.
- **Test:** `tests/system/reproductions/fixed/console/invoke_waits_for_district_without_node.js`.
- **Cost and limits:** An action that is sent before the node's session closes still waits.
