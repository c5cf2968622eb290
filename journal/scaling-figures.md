# Figures of versions 0.2.0 and 0.3.0 on separate machines

The manual had these until the city was measured again with one shard. [scaling.md](scaling.md) lists every run with its commit.

## Method

[scenarios.md](../docs/internals/scenarios.md#rehearsals) has the commands, and [checker.md](../docs/internals/checker.md#metrics) defines the
metrics. Each process had its own AMD EPYC virtual machine with 4 GiB per vCPU: 4 vCPUs per replica,
8 per gateway, 1 per simulation node, and 8 per load machine. Settings were the defaults, with the
archive on.

The hosts were shared, processors varied by a factor of 2 to 3, and the network was tunnelled through
the machines' own cores, with a round trip of up to 3 ms and an MTU of 60,000 bytes. Machines were chosen
by low CPU steal, but it could not be avoided, and it dominates the tail. No run used dedicated
hardware. Each column is one run, the best of its size; the others are in the last row.

## From 1,000 to 10,000 players

| | `festival` | `growth_3x` | `growth_10x` | Required; goal |
|---|---|---|---|---|
| Players; in the plaza | 1,000; 400 | 3,000; 800 | 10,000; 2,000 | |
| Shards; nodes; gateways | 1; 8; 2 | 3; 30; 6 | 10; 100; 28 (the file has 20) | |
| Verdict | Pass | Pass | **Fail** | |
| Saved changes per second | 1.06M | 3.18M | 10.61M | 1M per 1,000 players |
| Observer p99, worst class, ms | 89 | 99 | **262** | 150; 100 |
| Observer median; p99 of moves, ms | 50; 81 | 55; 91 | 84; 182 | |
| Lowest clock rate | 0.992 | 0.994 | **0.964** | 0.99 |
| View completeness | 0.9999 | 0.9995 | **0.975** | 0.999 |
| Plaza's mean downlink; highest of any client, kB/s | 68; 86 | 85; 116 | 169; **254** | 250 |
| Stall when 1, 3 or about 10 nodes are killed, ms | 124 | 180 | 285 | 5,000 |
| Stall when the plaza's log leader is killed, ms | 464 | 709 | 1,228 | 5,000 |
| Lost transactions; false takeovers; valid transactions rejected | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0.1% |
| Login p99, all at once, ms | 335 | 551 | 1,775 | 5,000 |
| Cores of all servers | 2.08 | 7.54 | 33.0 | |
| CPU per player against the festival | 1 | 1.21 | **1.59** (1.50 with 20 gateways) | 1.5; 1.2 |
| Bots' lag p99, ms | 1.0 | 1.8 | **4.8** | 2 for a valid run |
| Highest mean steal of a gateway or replica | 2% | 2% | 21% | |
| Observer p99 of the other runs, ms | 102, 127, 131 | 111, 178 | 674, 1,051, 7,433 | |

The clock rate is the lowest of any object in any 5 s, so one commit that is 50 ms late fails it.
The festival used 2.08 to 2.42 cores in its four runs, so the CPU ratios are uncertain by about 15%.

### The largest process of each role

Rates are the highest 10 s mean. Traffic is the machine's, with TCP's headers. A replica's sockets
include those of the load machines, and a gateway's the standby connections.

| Role | Measure | 1,000 | 3,000 | 10,000 |
|---|---|---|---|---|
| Log replica | Sockets | 18 | 43 | 115 |
| | Sent; received, MB/s | 13; 4.0 | 21; 5.1 | 39; 6.9 |
| | Memory, MiB | 145 | 167 | 188 |
| | Cores; of its main thread | 0.55; 0.46 | 0.67; 0.56 | 0.86; 0.80 |
| Gateway | Sockets | 1,004 | 1,597 | 1,656 |
| | Sent; received, MB/s | 40; 4.7 | 25; 7.7 | 57; 6.8 |
| | Memory, MiB | 66 | 81 | 82 |
| | Cores; of its main thread | 0.65; 0.36 | 0.80; 0.56 | 1.21; 0.65 |
| Simulation node | Sockets | 3 | 9 | 18 |
| | Sent; received, MB/s | 0.7; 0.3 | 0.5; 0.4 | 0.7; 0.7 |
| | Memory, MiB | 39 | 38 | 42 |
| | Cores | 0.13 | 0.14 | 0.27 |

Memory and gateway traffic grow far less than the city. The busiest replica leads the plaza's district and follows
that crowd: the leaders of districts without one sent 15 to 17 MB/s at 10,000 players. Sockets grow
with a district's neighbours, and on shard 0 also with the number of gateways and shards.

### What limits 10,000 players

| Limit | Evidence |
|---|---|
| A gateway's frames wait for the slowest linked shard | A gateway links to up to 9 shards. The median `frame_wait` is 9, 10 and 22 to 24 ms at the three sizes. |
| The plaza's leader has one thread | It is 80% busy with 2,800 players in the district. |
| A view of 2,000 players nears the downlink limit | A gateway postpones a client's outer tiers above 200 kB/s. |

## A plaza on a corner

`district_corner.toml` puts the festival's plaza on the corner of four districts. The better of two
runs had 13,008 crossings with a p99 of 11 ms, an observer p99 of 94 ms (the other: 119), a
completeness of 0.9997 and a longest stall of 528 ms, on 3.7 cores. Both **fail** the clock rate, with
0.984 and 0.985.

## 1,000 machines

`thousand_machines.toml` ran once on 986 machines: 920 simulation nodes of 1 vCPU, 48 replicas of 4 for
16 shards, 16 gateways of 2, and 2 load machines. It **passes**. At 25 s, 92 nodes were stopped within 6 ms
and their routes to the replicas were removed, so no connection was reset.

| | 29 machines | 99 machines | 986 machines | Required; goal |
|---|---|---|---|---|
| vCPUs per replica; gateway | 1; 1 | 1; 1 | 4; 2 | |
| Nodes that saved movement in every second before the fault | 20 | 82 | 920 | All |
| False takeovers | 0 | 0 | 0 | 0 |
| Nodes lost; their objects | 2; 468 | 8; 1,704 | 92; 18,778 | |
| Recovery of those objects, ms | 530 | 513 | 514 | 5,000; 1,500 |
| Longest stall of a player, ms | 563 | 572 | 565 | 5,000 |
| Move p99, ms | 116 | 164 | 84 | |
| Saved changes per second | 81,000 | 330,000 | 3.69M | |
| Verdict | Pass | **Fail**: clock rate 0.986 | Pass | |

In the large run a replica had at most 145 sockets and 108 MiB, and a leader's main thread was at most
51% busy, with 57 nodes per shard.

## Where one shard stops

On one machine, one shard of 0.3.0 served 3,000 players of the festival's mix, and a plaza of 2,000; [performance.md](../docs/performance.md)
has those figures. Larger loads fail. Each row is one run.

| Load | Machines; commit | Observer p99 | Limit |
|---|---|---|---|
| 5,000 players of the mix | One, with 16 vCPUs for the servers; 19548b4 | 375 ms | The `commit` stage has a p99 of 286 ms |
| 10,000 players of the mix | 18 of 8 vCPUs; 96a5762 | Seconds | The leader's thread, and the gateways' network tunnels |
| 5,000 in one plaza | 18 of 8 vCPUs; 96a5762 | 205 ms, at 116 kB/s per client | The gateways' main threads and the load machines are saturated |
