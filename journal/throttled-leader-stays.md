# A leader with throttled links stayed

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** With 800 kB/s of writes and 125 kB/s from the leader to each follower, actions waited over 26
  s. Release 0.3.0 elected another leader in 0.4 s.
- **Cause.** The [fix for slow followers](slow-follower-never-catches-up.md) counted each partial message as
  contact with the leader.
- **Fix.** A partial message still keeps the connection, but no longer postpones an election. One slow
  follower can't win a pre-vote. After a leader was replaced during a partial message, they count for 10
  minutes; otherwise an entry that is slow on every link would depose each leader in turn.
- **Test.** `ReplicaPeersTest.LeaderWithSlowLinksIsReplacedOnce`, which failed before.
- **Cost.** One election if all links are slow. A second throttled leader within those 10 minutes stays
  until they end.
