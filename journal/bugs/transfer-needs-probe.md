# A leader without gateways stayed when its probe failed

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** A leader that was cut off from its gateway was never replaced if the gateway's round trip was
  320 ms, or if only the followers' dials worked.
- **Cause.** The [probe](leader-without-gateways.md) waited 300 ms for a reply, and needs new dials from the
  leader.
- **Fix.** A late reply extends the follower's next round to 1.2 s. Counting it in the next round instead
  would credit a peer that has paused since. A leader that lacks a role and dials no follower in two rounds
  transfers to the next voter, with a backoff.
- **Test.** `fixed/replicas/transfer_needs_probe.js`; both variants failed before.
- **Cost.** Either case takes a second round. A round trip above 1.2 s, or above 300 ms while other shards
  are silent too, still counts as no reply.
