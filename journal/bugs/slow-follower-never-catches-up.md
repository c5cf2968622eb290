# A follower on a slow link never caught up

**Found by** an independent model tester of the log. At 1.5 Mbit/s, an emptied replica did not get a log of
4 MB in 70 s.

**Cause.** Only a complete message ended a connection's silence. An append of 1 MiB took longer than the
timeout of 5 s, and was sent again on each new connection.

**Fix.** Bytes of an incomplete message count as input. The follower ([no longer](throttled-leader-stays.md)
postponing its election) replies, so the leader also keeps the connection and the entries.

**Test.** `ReplicaPeersTest.FollowerCatchesUpWhenOneMessageTakesLongerThanTheSilenceTimeout`. Its first
version passed without the fix, because a small snapshot replaced the large entry.

**Rejected.** Smaller batches only move the threshold, since a large entry passes alone.

**Cost.** Up to 10 more replies per second.
