# Between distant sites, a leader that was cut off from another shard stayed

- **Found by** an independent model tester of the log.
- **Symptom.** At a round trip of 120 ms, an action across the districts ended as `unavailable`, although the followers reached both.
- **Cause.** A probe round had fixed timeouts for a round trip of 100 ms. The followers' dials and replies came too late.
- **Fix.** A follower waits for twice the longest dial that it or its leader has measured, plus 100 ms, up to 1.2 s. The leader
  waits for each follower that has accepted its dial, up to 1.5 s.
- **Test.** `fixed/replicas/distant_isolated_leader_stays.js`.
- **Cost.** Rounds take longer on distant links, and if a follower hangs after its handshake.
