# One ranking for a shard's leader

## Problem

With all replicas limited to 17% of a CPU, `target_collapse.toml` had 2 to 6 leader changes on an idle machine, and 15 transfers or elections in one run on a busy one. Each followed the
rule for [slow leaders](slow-leader.md): the leader's delay was 100 to 400 ms, and its peers' 52 to 70. But a process with a share *s* of a CPU waits *w*/*s* − *w* for work *w*, so on equal
machines the one with the leader's work always looks slowest.

Two classes also chose successors independently, one by reachability and one by delay.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A higher ratio between the leader's delay and its peers' | The observed ratios were 1.7 to 5.9, and grow with the load. |
| A lower limit for a successor's lateness | A follower that is stopped for 83% of each 20 ms has the same tail, 17 ms, as one with a rare stall. |
| The share of late samples of the existing timer | That timer restarts at each wake-up, so it locks to the quota's period and is on time in three of four samples. |
| **The share of missed samples on a fixed grid of 47 ms** | It estimates the stopped share of the time at any load. Above a half, a voter is no candidate. |

`LeaderSelector` now decides every transfer for reachability or delay, in that order, and `VoterMonitor` only measures and detects a starved leader. Followers that reach the same are
ranked by delay, and a slow leader skips a follower that has reached less in the last 3 s.

## Local minima

`LocalMinimumTest.LeadersLeaveACutLink` depended on its random stream. Both ends of a cut link often made their random transfer in the same round, and then both saw a gain in going back. A random
transfer also came after four rounds, exactly when another shard's deferred transfer would have repaired the link.

| Change | Seeds of 24 without a cut link after 10 s |
|---|---|
| None | 10 |
| The higher shard waits three times as long | 20 |
| Twice as long; random transfers follow deferred ones; no rounds count during a backoff | 23, and 24 after 15 s |

## Result

One run of `target_collapse.toml` on a busy machine had no leader change, and a longest stall of 4.2 s.
