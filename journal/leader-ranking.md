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

These are all runs since, on eight CPUs of a 32-vCPU machine. Under that load `limit_cpu` gives a replica far less than its quota, so **they don't show whether the scenarios pass on an idle machine**.

| Scenario | Seed | Load | Leader changes | Longest stall that counts, s | Verdict |
|---|---|---|---|---|---|
| `target_collapse`, before the change | 9402 | 67 | 15 transfers or elections | 22.0 | Fails |
| `target_collapse` | 9401, 9402, 9403 | 47, 69, 77 | 0, 0, 1 | 4.2, 11.5, 22.4 | Passes, **fails**, **fails** 10 s |
| `target_collapse_half` | 9401, 9402 | About 60, 67 | 0, 2 | 1.09, 1.13 | Both **fail** 1 s |
| `target_collapse_quarter` | 9401, 9403 | 64, 80 | 4, 4 | 2.5, 2.2 | Both **fail** 1 s |

On an otherwise idle machine, b29a7133 passed all three with seeds 9721 to 9723, and so did `login_collapse`. The four ran at the same time, on eight vCPUs each.

| Scenario | Leader changes | Longest stall that the criterion covers, s |
|---|---|---|
| `target_collapse` | 0, 0, 0 | 6.1, 4.3, 5.9 |
| `target_collapse_half` | 0, 1, 0 | 0.11, 0.07, 0.07 |
| `target_collapse_quarter` | 2, 0, 1 | 0.31, 0.07, 0.26 |

None of the seven runs [removed an object in range](bugs/switch-removes-withheld-objects.md). The last shared its CPUs with a benchmark, and missed 13% of its view updates. The causes of the remaining leader changes were not traced.

One loop remains. The slowest run had 2,137 target requests per second and the fastest 707, because each of the 1,500 waiting actions makes about two attempts per second. Longer holds for old requests were not tried.
Clients also still switch gateways while their shard is starved for all of them: up to 576 times per run for silence.
