# Resumed nodes caused a needless leadership transfer

- **Found by** `LeaderWithoutPeersTest.StaysWhileTheyArePaused`, after a change of Raft had shifted its timing.
- **Cause.** An extended probe round ended as soon as a follower reported a node. The same node's message reached the
  leader later.
- **Fix.** The leader waits 200 ms after such a reply, its usual margin over the followers.
- **Cost.** A needed transfer after a late reply takes that much longer.
