# A leader that could dial nobody kept leading

- **Found by** an independent model tester with a record check.
- **Symptom.** Behind an egress firewall a leader still accepted connections. Nothing left its district, and actions on other districts ended as unavailable.
- **Cause.** It compares itself with its followers over new connections, so it never found a better one.
- **Fix.** A leader that twice reaches no probed shard and no follower transfers the leadership, with the existing backoff.
- **Test.** `fixed/replicas/leader_without_egress_stays.js`.
- **Cost.** A probe round that reaches no follower lasts up to 1.5 s instead of 0.5 s.
