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
- **Cost.** One election if all links are slow.

## A second throttled leader stayed for 10 minutes

- **Found by** a later independent model tester, as a regression of that fix.
- **Fix.** `SlowLinkDetector` keeps the size of the slow message, and the most bytes that the present leader has
  delivered within 255 ms. A leader that has once matched that size gets no tolerance.
- **Rejected.** Ending the tolerance after a few seconds would depose a leader at each repetition of a large entry.
  A tolerance per address would cost one election per voter where all links are slow.
- **Test.** `ReplicaPeersTest.SecondThrottledLeaderIsReplacedIfItWasFastBefore`. On the real programs, 20 throttled
  leaders in a row were replaced.

## So did one that had sent little

- **Fix.** The tolerance lasts 10 s instead of 10 minutes, and triples with each slow term. A message that starts within
  it may finish. That bounds the elections for which a short tolerance was rejected above.
- **Rejected.** Probe traffic: a probe as large as the slow message blocks a slow link for as long, and a token bucket lets a
  small one pass.
- **Tests.** `SecondThrottledLeaderIsReplacedIfItWasIdleBefore`, `ElectionsBecomeRareIfAllLinksStaySlow`.
- **Cost.** More elections at first if all links stay slow.
- **Still open.** A successor that is throttled within the tolerance stays until it ends
  (`KnownDefectSecondThrottledLeaderStaysUntilTheBackoffEnds`). Its followers have exactly the input of
  `LeaderWithSlowLinksIsReplacedOnce`, in which it must stay, so no rule satisfies both tests.
- **Also rejected, by reasoning.** Letting the leader resign when its backlog grows. That tells the two tests apart, but a real city's
  backlog grows with every step, so every leader would resign while all links are slow.
