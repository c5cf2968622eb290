# A mass login on one shard

## Problem

With 3,000 players and no fault, clients switched 3,800 to 7,000 times. The only run with
[10,000 players](ten-thousand-players.md) left an empty report. The guesses were a storm of TLS handshakes, memory, and the limit of 20,000
file descriptors. Its 186 s fit the setup's timeout of 180 s, after which the harness wrote no report.

## Causes

The last two guesses found no support. The logs and profiles of b6f8b341, on separate machines and scaled down on six CPUs, showed a chain:

1. Areas followed only the sessions, so all players logged in at random gateways. Each gateway thread subscribed to much of the city, and
   nearly every client then moved.
2. The leader's feed stage encoded those snapshots at 100% of a CPU for 45 s. Probes waited behind them, so clients left for the next
   gateway after 2 s, gateways redialled, and the leadership moved. Each of these requested the snapshots again. One of ten gateways had 3,724 sessions.
3. A client avoided a gateway for 10 to 15 s after one timeout, even if that was the gateway of its area.
4. The logins split 12 partitions into 83, and each split handed off thousands of NPCs.
5. A waiting login exchanged ten heartbeats and ten pings per second, which is half the messages of a player.

## Changes

| Cause | Change | Rejected by reasoning |
|---|---|---|
| 1 | The first areas come from a sample of 8,192 saved characters, and stay while the sessions grow by a quarter in 4 s. | Planning from the first logins: thousands arrive within the 750 ms of a report and a plan. |
| 2 | A login subscribes only while its thread has fewer than 64 unanswered cells. It goes to the thread of its area even if that lags. | A rate of logins: it needs tuning per machine, and would delay a crowd, whose cells cost nothing. |
| 2 | Small snapshots skip a copy, and routing prefetches. | Sharing encoded cells: with areas, few subscribers need the same cell in the same step. |
| 3 | A dial may take four times as long as the latest answer did. A slow redirect clears the avoidance. | Delaying the standby after a slow login: a paused gateway would then stall the client for 15 s. |
| 4 | The split threshold is at least half of a node's mean share of the players. | Pacing the splits: the log would keep its 5,000 entries per second. |
| 5 | A waiting login gets a heartbeat every 400 ms. | |
| | A new gateway thread takes the middle of the order, so a third of the sessions move, not half. | Several ranges per thread: fewer moves, but longer borders to mirror twice. |

In the simulator, 121 players of a cold start on three gateways now make no switch.

## Measurements

These are single runs on 32 AMD EPYC vCPUs, with 10 s of load. **The changes were not measured one by one.** The first table
has the first two rows of the changes, on an idle host, with seeds 9401 to 9403.

| Scenario | Measure | b6f8b341 | After |
|---|---|---|---|
| `one_shard_10x` | Players online at the setup's limit of 30 s | 3,428 | 7,261 |
| | Redials of a silent leader | 19 | 0 |
| | Servers' cores allowed | 16 | 20 |
| `steering_5x` | From the first login until the connections are stable, s | 23 | 7 |
| | Login p99; observer p99, ms | 3,598; 145 | 4,086; 445 |
| | Switches, with moves between threads | 10,614 | 10,246 |
| | µs per player-second: gateways; replicas; nodes; bots | 1,791; 514; 338; 1,656 | 1,878; 506; 315; 1,651 |
| `plaza_5000` | Login p99; observer p99, ms | 2,613; 141 | 2,612; 129 |
| | µs per player-second, as above | 1,791; 277; 191; 1,902 | 1,911; 282; 199; 2,021 |
| | Bots' lag p99; decode lag p99, ms | 0.7; 20 | 0.7; 20 |

Both plaza runs were valid, so the earlier decode lag of 406 ms did not recur. All runs failed the latency and the CPU limit. At these costs,
10,000 players and their bots need about 40 cores, so no control loop can make them fit that machine.

Commit 620626d3 has all but the last two rows. Its runs had seeds 9411 to 9413, and a host that took CPU time away:

| Load | Steal | Login p99, ms | Partitions | µs per player-second, as above | Observer p99, ms |
|---|---|---|---|---|---|
| `one_shard_10x` | 33% | 5,138 were online at the limit of 25 s | | | |
| 60% of it | 14% | 4,940 | 28 | 1,914; 359; 232; 1,336 | 1,362, invalid |
| `four_cores_2x` | 0 | 1,990 | 6 | 1,137; 253; 169; 1,454 | 124 |

The run at 60% had 8,477 switches during its load, while its gateways added threads under the steal.

Commit 4ea101d1 has every change, and the gateways' cheaper frames. It alternated with b6f8b341 on an idle host, with 20 cores for the servers of both
and seeds 9421 to 9423. A limit of 80 s ended two checks, whose figures are missing.

| Load | Measure | b6f8b341 | 4ea101d1 |
|---|---|---|---|
| `one_shard_10x` | Players online | 3,051 at the limit of 25 s | 6,898 after 5 s; all within 10 s |
| | Leader's feed stage, share of a CPU | 99% | 50% |
| 60% of it, twice | Until the connections are stable, s | 29, 40 | 7, 8 |
| | Login p99, ms | 8,219 | 4,258; 4,215 |
| | Switches, with moves between threads | 17,793 | 6,858; 7,003 |
| | Slow verdicts; divisions into areas | 14, 37; 3, 4 | 1, 1; 1, 1 |
| | Partitions | 53, 54 | 24, 27 |
| | Observer p99, ms | 84 | 85; 127 |
| | µs per player-second: servers; bots | 2,076; 1,085 | 2,147, 2,271; 1,114, 1,189 |

With 10,000 players the machine was 90% busy, and the clients still changed connections after 30 s. The remaining switches at 6,000 fit the 18 starts of
threads, of which some fell into the load, because the setup is now shorter.

On separate machines with 1 to 57% steal, 8df99da8 logged in 10,000 players with a p99 of 7.0 s. They then switched 35,301 times in 40 s, leaving slow
gateways and returning. **That oscillation was not reproduced on one machine.** A client that leaves a slow gateway repeatedly now makes no planned move for 64 s,
whose effect there was not measured.

The machine matters more than any of these changes. On six idle Intel Xeon vCPUs, b6f8b341 served 15% of `one_shard_10x` at a p99 of 62 to 66 ms, with
797 to 918 µs in gateways, 245 to 283 in replicas, 190 to 208 in nodes and 650 to 710 in bots.

## What did not make bots, nodes or replicas cheaper

| Option | Result |
|---|---|
| Huge pages for every heap | Two alternating pairs on the Xeon: servers 1,203 and 1,290 µs against 1,273 and 1,233, with a quarter more memory. Bots took 616 and 623 against 659 and 650. Rejected. |
| Light bots that read only before their move | Not built. Their late acknowledgements would make the gateways appear slow. |
| One table for the recorder and its view log | Not built. Recording was 9% of the bots' samples in a plaza of 1,500, and decoding about 12%. |
| A copy of the login epoch in a node's controller | Not built. It saves three cache misses per move, but a stale copy would break the fencing of logins. |

The bots' profile is flat: 29% in system calls, about 20% in OpenSSL with its prefetch, and no other function of ours above 2%. A follower has no function above 4%.
A node spends 19% in the loop over its NPCs, which is 38 ns per row, and spent 11% in finding the controller and the character of each move.
Controllers now have a hash index, whose gain was not measured alone.

## The festival's outlier

The p99 over all samples is that of the worst action class with at least 200 samples. In a run with seed 733, `mount` had 246 samples,
`dismount` 254 and `remote_pay` 653, against 3.8 million for moves. One mount that three sampled observers see during the pause of the plaza's owner
therefore sets the figure to its wait, which fits outliers of 258 to 353 ms that recur with a seed. **This is not confirmed:** the machine was too busy
for that run to show it. The report now has each class's p99 over all samples, so the next outlier names its class.

## Towards 30,000 players

Nothing was run above 10,000. The leader's feed and apply threads used 0.83 and 0.77 cores there on separate machines, before these changes, so
they bound one shard. Logins into other shards get no predicted areas, because only shard 0 is sampled.

## Logins over 5 s

With 10,000 players, the p99 of simultaneous logins was 3.1 to 7.2 s. In the worst run the leader lost about 40% of its CPU time; the others were not traced.
`SimultaneousLoginTest.KnownDefectLoginsAtABusyLeaderExceedFiveSeconds` has that cause with 121 players and 6 ms for each of the replicas' messages. In six seeds,
they took 8.4 to 11.9 s, and six players 1.9 to 2.7 s. No fix was attempted: no order of logins shortens the last one.
