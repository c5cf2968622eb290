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

**The two requirements conflict.** A fault that adds 50 ms looks like a load that adds 50 ms, and one evacuation of 12 gateways is 8.3 switches per 100 players. So the threshold for an evacuation is
twice as far above the peers as that for shedding, and a gateway that was evacuated returns late and slowly. A minute in which a machine crosses that threshold still uses most of the limit.

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| A login stays at any gateway that owns a cell within 192 m | The first gateway kept a whole crowd beside its area. | A login counts in its exact cell. |
| A session keeps the cell in which it arrived after a failure | 7 of 47 returns to a restarted gateway were clients of others. | It takes its exact cell once the table gives that to its gateway. |
| Evacuate whenever no other gateway is slow at that moment | 149 switches of 320 players without `--advertise`, against 75 before | Another slow gateway within 5 s prevents it: 57. |
| Evacuate to full peers from a delay of 250 ms; shed into their last 15% of CPU | At 80% load, 30% steal emptied a gateway, whose backlog followed its clients. | Full peers take load only from a gateway that is slow with spare CPU time. |
| Report only the minimum delay of the last four samples | A starved worker samples twice per second, and 37 of 38 clients were still there after 2 s. | Its wait for a CPU is a lower bound. |
| Judge a machine only by its delay | In a run of the former loops, one with 38% steal was slow five times in 80 s, and healthy whenever it was empty. | Steal counts in the capacity, and 25 points above the median evacuate a gateway. This was tested only in the model. |
| Repair the table whenever a report has expired (found by reading) | After a stall of the leader's links, the first gateway to report again would get the whole city. | No plan is made while a report is overdue. |

## Measurements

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
| 20; 50% | 146 | 185 | 441; 512 |
| 20; 80% | 26 | 101 | 662; 586 |
| 10 without `--advertise`; 50% | 75 | 57 | |

**So the controller makes more switches than the former loops in a small city that is short of capacity,** where those hardly moved anybody. Its least budget, 16 sessions per second, is 2.5% of that city.

## The clients' own faults

| Fault | Change | Result |
|---|---|---|
| The client's address changes, and its connections stay silent. | After 2 s of silence it also dials the gateways that it has. | The next result takes 2.3 s instead of 14 to 15, with one, two or three gateways. |
| At a round trip of 700 ms, each dial of a standby timed out. | The timeout is at least twice the fastest dial. | A test vector of both clients |
| A 3 MB inventory delayed results by 6.4 s at 1 Mbit/s. | Its first part has 128 KiB instead of 768. | Under 4 s in the simulator |
| 40 players share a link with 70% of the bandwidth that they need. | None | **Still open:** 119 switches for silence, and waits of up to 16 s. The link drops 70% of the packets, because gateways keep offering the full rate; that needs a congestion signal in the frames' pacing. |
