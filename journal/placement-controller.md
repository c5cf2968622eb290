# One placement controller

## Problem

At 10,000 players on 12 gateways, clients made 18 to 26 switches per 100 players and fault-free minute, and 67 on machines with up to 38% steal. The limit is 10.
A typical minute had 990 on `advice`, 812 for `slow` and 833 for `recovery`. [The loops](gateway-control-loops.md) that damped them each saw a part of the problem:

- A client compared two gateways, so a gateway that was slow under its load lost all clients, looked healthy, and got all of them back.
- Areas had equal session counts, whatever a session cost or a machine could do, and each new division moved every boundary.
- A character changed its gateway 64 m outside its tile, also along a ragged border.
- Standbys were chosen by character. Each of a slow gateway's four neighbors then mirrored nearly all of its area.

## Options

| Option | Result |
|---|---|
| Only shard 0 orders departures (reasoned about) | Nobody leaves a slow gateway while shard 0 is down. |
| A gateway compares itself with a published median (reasoned about) | A slow leader raises every delay before the median follows, so the clients' comparison would have to stay. |
| **Each shard's leader judges the gateways that are linked to it** | Chosen. A client gains from a switch only while its own shard has a leader, so that leader is always there. |
| One range per gateway, and only boundaries move (reasoned about) | Relieving a gateway shifts every boundary up to the receiver. |
| **Several ranges per gateway, each with a standby** | Chosen. A move involves two gateways, and a failure only swaps the two roles of a range, so it needs no vacant area. Districts are a prefix of the key, which replaces their planner. |
| The instance before the tile in the key (reasoned about) | Every interior belongs to a gateway far from its door. With the tile first, only a tile with many interiors is divided. |
| Evacuate a half first, and the rest if the delay stays (reasoned about) | The delay follows the load after 1.5 s, so a real fault would keep clients beyond 2 s. |

**The two requirements conflict.** A fault that adds 50 ms looks like a load that adds 50 ms, and one evacuation of 12 gateways is 8.3 switches per 100 players. So an evacuation needs a
far higher delay than shedding does, and a gateway that was evacuated returns late and slowly. A minute in which a machine crosses that threshold still uses most of the limit.

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| A login stays at any gateway that owns a cell within 192 m | The first gateway kept a whole crowd beside its area. | A login counts in its exact cell. |
| A session keeps the cell in which it arrived after a failure | 7 of 47 returns to a restarted gateway were clients of others. | It takes its exact cell once the table gives that to its gateway. |
| Evacuate whenever no other gateway is slow at that moment | 149 switches of 320 players without `--advertise`, against 75 before | Another slow gateway within 5 s prevents it: 57. |
| Evacuate to full peers from a delay of 250 ms; shed into their last 15% of CPU | At 80% load, 30% steal emptied a gateway, whose backlog followed its clients. | Full peers take load only from a gateway that is slow with spare CPU time. |
| Report only the minimum delay of the last four samples | A starved worker samples twice per second, and 37 of 38 clients were still there after 2 s. | Its wait for a CPU is a lower bound. |
| Judge a machine only by its delay | In a run of the former loops, one with 38% steal was slow five times in 80 s, and healthy whenever it was empty. | Steal counts in the capacity, and 25 points above the median make a gateway slow. |
| Evacuate such a gateway at once | On separate machines the steal followed the load: from over 30% to under 1% without clients. Three of 12 gateways stayed nearly empty. | It sheds in steps. |
| Evacuate above 3 times the peers' delay plus 20 ms, at any time | Loaded peers had 15 to 20 ms, and gateways that had been slow for seconds crossed 70 ms. | Also 6 times the peers' delay, and only within 2 s of the onset |
| Repair the table whenever a report has expired (found by reading) | After a stall of the leader's links, the first gateway to report again would get the whole city. | No plan is made while a report is overdue. |

## Measurements

**On separate machines the limit of 10 is missed.** One run each of `one_shard_10x.toml`, on other machines than the runs before, had these switches per 100 players and minute. Both preceded the
last two changes of the table above, which were tested only in the model and the simulator.

| Shards | Former loops | Controller | Of those: `slow`; `advice`; `recovery` |
|---|---|---|---|
| 1 | 67 | 38 | 20; 18; 0.3 |
| 4 | 56 | 74 | 20; 42; 9 |

Shard 0 has no positions of the other districts' characters, so its first table assumes that they are spread evenly, and balancing corrects that afterwards. That probably explains
most of the `advice` on four shards. Each shard's leader would have to send its own sample.

The scenario `slow_machines.toml` with only its gateway faults, 300 players and 5,500 NPCs had an observer p99 of 65, 60 and 63 ms from 3 s after each fault, and 64 ms without one.
A second run had 183, 77 and 88 ms, and 138 without a fault. Each fault caused an evacuation. The machine was busy, so the bots' lag made both runs invalid, as it did one of the whole scenario.
`host_loss.toml` passed, with stalls of 356, 1,112 and 2,006 ms for its three hosts, against 392, 1,063 and 2,074 with 0.6.0.
The C++ client of 0.6.0 leaves an evacuated gateway within 3 s in the simulator.

`PlacementTest` runs the real controller and advisors around model clients, with the cohorts of `one_shard_10x.toml`. Every model player travels in straight lines, so the
players drift to the center, and the rate rises until they have crossed their first 192 m. The model has no network and no random steal.

| Switches per 100 players, in minute | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 10,000 players, 12 equal gateways | 1.3 | 4.0 | 6.2 | 7.4 |
| Three of them half as fast | 6.2 | 6.9 | 8.6 | 7.7 |
| 50,000 players, 60 gateways | 7.5 | | | |

The goal of 3 holds only in the first minute. With equal machines, the three gateways of the plaza have about 500 sessions, and the others 740 to 1,030.

The simulator's steal tests have machines at 80% of their network's capacity, with up to 60% steal, for 30 s. Each figure is one run.

| Gateways; their CPU load | Switches before | After | p99 before; after, ms |
|---|---|---|---|
| 20; 50% | 146 | 93 | 441; 480 |
| 20; 80% | 26 | 52 | 662; 631 |
| 10 without `--advertise`; 50% | 75 | 36 | |

At 80% the former loops moved hardly anybody; 27 of the 52 switches are for silence.

## The clients' own faults

| Fault | Change | Result |
|---|---|---|
| The client's address changes, and its connections stay silent. | After 2 s of silence it also dials the gateways that it has. | The next result takes 2.3 s instead of 14 to 15, with one, two or three gateways. |
| At a round trip of 700 ms, each dial of a standby timed out. | The timeout is at least twice the fastest dial. | A test vector of both clients |
| A 3 MB inventory delayed results by 6.4 s at 1 Mbit/s. | Its first part has 128 KiB instead of 768. | Under 4 s in the simulator |
| 40 players share a link with 70% of the bandwidth that they need. | None | **Still open:** 119 switches for silence, and waits of up to 16 s. The link drops 70% of the packets, because gateways keep offering the full rate; that needs a congestion signal in the frames' pacing. |
