# A console without a route to the replicas stayed ready

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `/readyz` was 200, the lag was 0, and `object` returned an old balance.
- **Cause.** The lag was measured against the last index that a replica had sent.
- **Fix.** The follower counts its unanswered requests to each leader. After 10 s the console is not ready, an alert's
  metric rises, and answers that need that shard get 503.
- **Rejected.** Measuring the time since the last answer: a long checkpoint of the console itself would count.
- **Tests.** `tests/system/reproductions/fixed/console/console_ready_while_cut_off.js`.
- **Cost.** `object` gets 503 for a stopped district, which the console can't tell from a cut route.
- **Corrected after an independent model tester's attempt.** A cut link to the leader alone caused 503, so new entries
  from a follower now end the silence. `search` returned old positions; it omits them, since a refusal would hide the
  history.
