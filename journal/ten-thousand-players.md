# 10,000 players on one shard

## Problem

One shard must carry 10,000 players over TLS within 100 ms, at 1,500 µs of server CPU per player-second.
[Layered streams](layered-streams.md), [gateway threads](gateway-threads.md), [stable columns](stable-columns.md) and
[replica stages](replica-stages.md) were each measured at a reduced size on a busy machine. This entry has their full-size runs, on
an otherwise idle machine with 32 AMD EPYC vCPUs. **The targets are missed.**

## 3,000 players, in alternating runs

`one_shard_3x.toml` ran with seeds 9211 to 9213. Commit 25088efa precedes the four redesigns, and b24d619a has them.
Each commit ran its own generator. The older one has only full bots, and its window includes the first placement on the gateways.

| Measure | 25088efa | b24d619a |
|---|---|---|
| Verdict | Pass, pass, pass | Fail, fail, pass |
| Observer p99, ms | 90, 96, 72 | 102, 102, 97 |
| Servers' cores | 7.76, 8.21, 7.67 | 6.10, 6.42, 6.51 |
| Servers' µs per player-second | | 2,034, 2,138, 2,169 |
| Of those, gateways; replicas; nodes | | 1,327-1,435; 336-352; 371-382 |
| `commit` p99, ms | 8.9-15.0 | 6.9-7.5 |
| `frame_round` p99, ms | 16-18 | 30-31 |
| Mean downlink in the plaza, kB/s | 49-50 | 79-81 |
| Gateway switches, with moves between threads | 3,065, 3,382, 2,192 | 3,843, 4,818, 7,017 |
| Bots' cores; their lag p99, ms | 6.5-6.9; 0.4 | 4.4; 0.6 |

The servers use 17% less CPU at the median, and **the latency is worse**. A round takes 14 ms longer. The probable cause is that one thread now
sends the frames of about 500 clients, which several workers had shared.

## Single runs before gateway threads

These ran at fc33cb2d, with single-threaded gateways, and with `perf record` for 4 s.

| Scenario; gateways | Observer p99, ms | µs per player-second: servers; gateways; bots | Also |
|---|---|---|---|
| `one_shard_3x`; 6 | 120 | 1,914; 1,257; 1,433 | `frame_round` p99 33 ms |
| `plaza_5000`; 10 | 296, invalid | 2,424; 1,901; 2,594 | View completeness 0.962, `frame_round` p99 55 ms, 144 kB/s. The bots' decode lag was 406 ms. |
| `one_shard_10x`; 16 | None | | The run ended after 186 s with an empty report. |

At second 50 of the last run, libcrypto had 24% of all samples, against 2.3% with 3,000 players, and snapshot copies were among the top
functions. That suggests repeated TLS handshakes and subscriptions. [mass-login.md](mass-login.md) has the causes.

## The teleport backlog in the four-shard audit

At c4f2e32c the audit failed P8 with waits of up to 6.1 s. The operator's teleports took 151 ms each on average, faults included, and arrived every
175 ms. A backlog from one outage therefore lasted into the next faults.

Commits 574249b6 and c4f2e32c then ran that audit side by side, once. During the faults, their operator's longest waits were 11.4 and 12.2 s, including the
outages that the audit excuses. Other tests then saturated the machine, whose steal time was about 20%, and the waits reached 65 and 160 s.
So the backlog predates the redesigns, but they may have made it worse under CPU starvation.

## On separate machines

**Question.** At these costs, 10,000 players need 21 cores for the servers and 15 for the bots, so one 32-core machine can't show whether
the collapse is the product's or the machine's. With enough CPUs for each role, what limits one shard, and does the city hold 150 ms?

`one_shard_10x.toml` ran for 40 s with 10 gateways. The servers had 128 vCPUs, with roles in the order in which the machines came: 3 replicas and
10 gateways of 8 vCPUs, and 12 nodes on 6 machines of 4. The bots had 10 machines of 8. The network is tunnelled through the machines' own cores.

| Run | Commit; seed | Result |
|---|---|---|
| 1 | b6f8b341; 9501 | No load: the setup exceeded its 30 s by up to 54 s |
| 2 | b6f8b341; 9502 | The load ran, but the check was stopped after 4 minutes, so there is no report |

**The collapse is the product's.** During the logins of run 1, the leader's feed thread was saturated for 45 s. Clients log in at random gateways, so each of about
65 gateway threads subscribed to much of the city, and subscribed again after each new area. The gateways changed their thread counts 84 times,
and a gateway thread was declared slow 170 times.

Under the load of run 2, the leader's feed thread used 0.83 of a core and its apply thread 0.77. The log had 5,000 entries per second from 83 partitions. The gateways used
23 cores in 49 threads, which is 115 µs per client and slot, and steal took 0 to 3.9 of a gateway's 8 vCPUs.

### After the changes to logins

Commit 8df99da8 has the first changes of [mass-login.md](mass-login.md). These runs had new machines of the same sizes, and one more of 4 vCPUs for the
console and a continuous backup. The bots had 9 machines, and 8 in run 5. **All three runs fail, and the bots' lag makes all three invalid.**

| | Run 3 | Run 4 | Run 5 |
|---|---|---|---|
| Shards; seed; load, s | 1; 9503; 40 | 4; 9504; 40 | 1; 9505; 75, with faults |
| Login p99, s | 7.0 | 5.1 | 4.3 |
| Observer p99, ms | 387 | 2,574 | Infinite |
| Lowest clock rate; view completeness | 0.991; 0.980 | 0.939; 0.960 | 0.157; 0.629 |
| Longest stall, ms | 1,665 | 9,448 | Infinite |
| `commit`; `frame_wait`; `frame_round` p99, ms | 156; 25; 37 | 143; 131; 46 | |
| Gateway switches during the load | 35,301 | 42,593 | 51,175 |
| Bots' lag p99, ms | 5.8 | 13.8 | 886 |
| Lost transactions; false takeovers | 0; 0 | 0; 0 | 0; 0 |

Steal on the gateways was 1 to 57% in run 3, and the leader logged 105 times that clients had left a slow gateway thread. The gateways used 21 cores there, and 31 with four shards.
The history ended at most 1 s behind the log, and each backup verified.

| Fault of run 5 | Recovery of its objects, ms | Longest stall, ms |
|---|---|---|
| A machine with 2 nodes paused for 5 s | 1,205 | 11,776 |
| 2 of 12 nodes killed | 1,105 | 6,175 |
| Power loss of a gateway | | 8,832 |
| Power loss of the leader | | Some inputs had no result by the end |

The first three stalls are of players that the fault did not touch. Two load machines lost up to two thirds of their CPU time to steal, which may explain them.
**The city did not recover from the leader's loss in the remaining 30 s.** Another replica led within 0.5 s, but its feed thread stayed at 0.98 of a core and its apply thread at 0.92,
and 8 subscribers were paused. The guess is that resubscriptions and switches keep requesting snapshots, as in the mass login.

Run 5 also has 1,954 clients whose last balance or inventory differs from the log's (P13), and runs 4 and 5 have objects missing from views (P23). Stalled clients
would explain both, but the histories were not kept, so that is not confirmed.

**Question.** Do those differences remain if the city has a minute without input to recover from the leader's loss?

Run 6 (16d2316d, seed 9506, new machines, no console or backup) killed the leader's process at 20 s of 40, and drained for 60 s. No balance or inventory differed, and the kill
stalled players for 511 ms. But the clock slowed from 34 s on, before a checkpoint at 38 s: inputs waited up to 9 s, the observer p99 was 7,169 ms, and objects were again missing from views.
That was not traced. The login p99 was 6.6 s, the load had 35,289 gateway switches, and the bots' lag p99 was 4.0 ms.

## The festival, in alternating runs

`festival.toml` ran with TLS and seeds 9601 to 9603 on an idle machine with 32 AMD EPYC vCPUs. All six runs pass, but **latency and stalls are worse**.

| Measure | 25088efa | 16d2316d |
|---|---|---|
| Observer p99, steady, ms | 61, 61, 63 | 68, 70, 68 |
| The same over all samples | 62, 63, 63 | 74, 166, 73 |
| Servers' cores | 2.15, 2.21, 2.17 | 1.75, 1.87, 1.90 |
| Stall of a killed gateway, ms | 224, 191, 144 | 348, 510, 293 |
| Stall of a paused node, ms | 322, 390, 375 | 361, 461, 431 |
| Stall of unaffected players, ms | 136, 109, 107 | 160, 313, 183 |
| `frame_round` p99, ms | 12 | 23-26 |
| Mean downlink in the plaza, kB/s | 32 | 51 |

Two variants ran twice each, a few commits later. `festival_level.toml` passed, with an observer p99 of 69 and 72 ms on 1.99 and 2.05 cores; its ground varies by only 0.2 m.
`festival_records.toml` **failed** P24 while it created its million records, with a p99 of 207 and 122 ms. After their creation, the p99 was 69 and 64 ms.

## Profiling the leader at full size

The load needs about 40 cores, so one machine can't answer these questions. Each was written down before its runs.

| Runs | Question | Answer |
|---|---|---|
| 7, 8 | Where do the leader's threads spend their time, what slows the clock at a checkpoint, and what keeps a new leader saturated? | Cache misses and [the checkpoint's capture](leader-at-full-size.md); snapshots for clients that switch |
| 9 to 14 | What do prefetching, the paced checkpoint and short polls gain, and do fewer nodes, a longer lead or huge pages add to it? | The `commit` p99 falls from 93 to 19 ms. The three options add nothing. |
| 15, 16 | Do more threads per gateway from the start remove the tail? | They [saturated the feed](feed-overload.md). |
| 17, 18 | Does the mass login end when copies no longer take turns? | Yes |
| 19 | Does each fault of a machine at the peak stall players for less than 5 s? | Yes, for at most 1 s |
| 20 to 22 | Do 14 gateways, which fill the 160 vCPUs, shorten the tail? | Unknown: steal on the load machines dominated. |
| 23 | Does the bots' lag become valid with 400 bots per load machine instead of 1,000? | Nearly, with 480 |

The servers were those of run 3, but for the gateway count, with roles in the order in which the machines came. From run 15 on, the load machines were the
better ones of a larger set, by a probe of their timers; that predicted little, because steal appeared only under load. The runs used working copies that also
traced each step's times, and the table names the nearest commit. The load lasted 30 s, but 40 s in run 7 and 75 s in runs 8 and 19. Gateways had
`--sessions-per-thread` where the table has a second number. **Every run is invalid by the bots' lag, and fails the view completeness.**

| Run | Commit; seed | Gateways | Observer p99, ms | `commit` p99, ms | Lowest clock rate | Completeness | Login p99, s | Longest stall, ms | Switches | Bots' lag p99, ms | Highest steal of a server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 7 | 630ad597; 9801 | 10 | 272 | 93 | 0.986 | 0.989 | 5.1 | 1,032 | 3,198 | 5.2 | 16% |
| 12 | f8e70bf8; 9806 | 10 | 1,752 | 20 | 0.995 | 0.959 | 5.0 | Infinite | 3,724 | 74 | 14% |
| 13 | The same; 9807 | 10 | 277 | 18 | 0.986 | 0.996 | 6.6 | 1,774 | 5,134 | 22 | 46% |
| 17 | 455cbad3; 9811 | 10; 400 | 220 | 43 | 0.987 | 0.992 | 4.9 | 516 | 4,165 | 4.9 | 29% |
| 18 | The same; 9812 | 10 | 385 | 240 | 0.860 | 0.994 | 3.3 | 1,002 | 2,070 | 3.9 | 32% |
| 19, faults | d33bafb5; 9813 | 10 | 346 | 60 | 0.995 | 0.990 | 2.9 | 998 | 7,964 | 3.3 | 35% |
| 21 | f8157b73; 9815 | 14; 400 | 543 | 37 | 0.992 | 0.991 | 7.0 | 2,110 | 2,761 | 18 | 30% |
| 22 | The same; 9816 | 14; 220 | 339 | 41 | 0.937 | 0.993 | 5.4 | 1,073 | 929 | 5.0 | 28% |
| 23 | a8d5b322; 9817 | 12; 400 | 149 | 37 | 0.995 | 0.995 | 3.0 | 280 | 2,782 | 2.3 | 38% |

None lost a transaction. In run 12, two load machines lost half their time to steal; inputs waited over 5 s, and objects were missing from views. That they were those machines'
bots is an inference. In run 18 both nodes of one machine were silent for 289 ms, which the checker counts as **two false takeovers**.

| Runs without a report | Seeds | Why |
|---|---|---|
| 8 | 9802 | Only profiled. After a power loss of the leader, the feed was saturated for 6 s, and the slow verdicts ended after 14 s. |
| 9, 10 | 9803, 9804 | A setup of 25 s was too short for some load machines, at steal of up to 55%. |
| 11, 14 | 9805, 9808 | Ended before their checks. Run 14's trace is in [leader-at-full-size.md](leader-at-full-size.md). |
| 15, 16 | 9809, 9810 | With 300 and 550 sessions per thread, only 54 and 58% of the first machine's bots were online after 2 minutes. |
| 20 | 9814 | The replicas lacked the build. |

| Fault of run 19 | Longest stall, ms | Of the players that it did not touch |
|---|---|---|
| A machine with 2 nodes paused for 5 s | 998 | 819 |
| 2 of 12 nodes killed | 698 | 595 |
| 50 ms of delay on a gateway for 6 s | 308 | 308 |
| Power loss of a gateway | 806 | 507 |
| Power loss of the leader | 793 | 65 |

Its history ended 0.3 s behind the log, and its backup verified.

**The load machines decided much of the tail.** With 1,000 bots, a machine's network tunnel takes a whole core, and steal then queues its frames:
`gateway_to_client` had a p99 of 168 ms in run 21, and of 19 ms in run 23.

## Smaller cities on the same kind of machines

**Question.** What do 1,000 and 3,000 players need there, for the [sizing guide](../docs/operations/scaling.md)?

Commit b23bba22 ran `one_shard_3x.toml` for 40 s with 4 gateways and 4 nodes, and a third of it with 2 of each, at 400 sessions per thread. The guide has the machines.
The bots had 8 and 3 machines of 4 vCPUs. **All six runs are invalid by the bots' lag.** None lost a transaction or had a false takeover.

| Run | Players; seed | Observer p99, ms | Lowest clock rate | Completeness | Login p99, s | Longest stall, ms | Switches | Servers' cores | Bots' lag p99, ms | Highest steal of a server |
|---|---|---|---|---|---|---|---|---|---|---|
| 24 | 3,000; 9818 | 121 | 0.995 | 0.9988 | 1.4 | 708 | 831 | 6.8 | 5.7 | 21% |
| 25 | 3,000; 9819 | 110 | 0.996 | 0.9988 | 1.5 | 326 | 3,226 | 7.0 | 2.001 | 23% |
| 26 | 3,000; 9820 | 227 | 0.994 | 0.9976 | 3.3 | 913 | 2,904 | 7.9 | 55 | 23% |
| 27 | 1,000; 9821 | 137 | 0.995 | 0.9992 | 0.7 | 337 | 1,580 | 2.6 | 3.3 | 32% |
| 28 | 1,000; 9822 | 95 | 0.995 | 0.9996 | 0.5 | 161 | 62 | 2.3 | 3.0 | 21% |
| 29 | 1,000; 9823 | 108 | 0.9897 | 0.9997 | 0.5 | 152 | 96 | 2.5 | 3.3 | 54% |

## The release

**Question.** Does the release hold 150 ms and the gates with 10,000 players in three consecutive runs, and 5 s under faults?

**No: it meets the stalls, but misses the completeness in every run, and the latency, the clock rate and the login in one of three each.** Commit 41d40fe2 ran as in run 23, on new machines: 144 vCPUs for the
servers, 4 more for run 30's console and backup, and 25 load machines, chosen from 37. The load lasted 40 s, and 70 s in run 30. **All four runs are invalid by the bots' lag.** None lost a
transaction or had a false takeover. 30,000 players were therefore not tried.

| Run; seed | Observer p99, ms | Moves' median; p99, ms | `commit` p99, ms | Lowest clock rate | Completeness | Login p99, s | Longest stall, ms | Switches | Servers' cores | Bots' lag p99, ms | Highest steal of a server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 30, faults; 9824 | 328 | 78; 295 | 58 | 0.9901 | 0.9916 | 7.2 | 1,468 | 14,275 | | 3.6 | 34% |
| 31; 9825 | 159 | 72; 134 | 19 | 0.994 | 0.9963 | 5.006 | 610 | 4,410 | 18.9 | 6.7 | 41% |
| 32; 9826 | 120 | 67; 117 | 23 | 0.981 | 0.9963 | 3.7 | 526 | 4,167 | 19.3 | 2.8 | 34% |
| 33; 9827 | 125 | 71; 125 | 26 | 0.992 | 0.9963 | 3.1 | 367 | 6,427 | 19.0 | 3.7 | 29% |

Run 31's worst class was `mount`, with 354 samples. Run 30's leader lost about 40% of its CPU time during the logins, and the leadership then moved. That run has 2,006
violations of P8; the five that the report prints are logins, and no stall during the load reached 1.5 s. Its history ended 0.1 s behind the log, and its backup verified.

| Fault of run 30 | Longest stall, ms | Of the players that it did not touch |
|---|---|---|
| A machine with 2 nodes paused for 5 s | 963 | 880 |
| 2 of 12 nodes killed | 805 | 694 |
| 50 ms of delay on a gateway for 6 s, and 5 s later the power loss of another | 1,006 | 890 |
| Power loss of the leader | 1,392 | |

A takeover still stalls untouched players for far more than the 250 ms that are required.

**The missing 0.37% of view updates were not traced.** The checker found no object that was absent for 1 s, so they are steps that a client skipped or got late. The candidates are
steps that arrive together and share a frame, and the switches. The figure was the same in three runs whose switches differed by half, which speaks against the switches.
A count of misses by tier and by gateway would decide it.
