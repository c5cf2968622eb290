# One fair queue per node

[Admission](../docs/internals/admission.md) describes the design. It replaces that of [action-overload.md](action-overload.md).
Every figure from real processes here was measured on four or eight CPUs of a machine with a load of 55 to 80 on 32 vCPUs. The CPU time of one action varied
by a factor of 1.8 between stages, so **differences below about 20% are noise**.

## Problem

These are measurements of release 0.6.0.

| Symptom | Cause |
|---|---|
| With 1,000 players at 40 cheap actions per second each, a light player waited 8.3 s, and shedding took a third of the node. | Each decision scanned the player's 64 actions, and read the clock for each. |
| The leader took over a healthy node at that rate. | Each session resent its whole window after every slow step. |
| With every fourth action reading a distant player, input waited 22 to 28 s. | A waiting action was never shed, and the backlog's age restarted whenever all actors waited. |
| At 12,000 queries per second, results took 9 s, and none was refused. | Only CPU time counted as load. |

## Options for the order

Only the last was built.

| Option | Verdict |
|---|---|
| Deficit round robin | A light player waits for a round, which 100 actions of 300 ms stretch to 30 s. The former exception for cheap actions needed a scan. |
| Virtual time that follows the served finish time, or advances by cost divided by the queue's length | In a burst it reaches the burst's finish time after the first action, or after two thirds of them. The bystander then waits for the rest. |
| Virtual finish times alone | One action of 300 ms among 1,000 players with cheap ones waits for minutes. |
| A window in each frame, which the client enforces | It would bound the waits of the players who cause an overload of cheap actions. It needs all client libraries to refuse actions that they now accept. |
| **Virtual time that follows the served start time, and a quarter of the time for the oldest entry** | A player's delay is within a small factor of the better of fair queueing and round robin. |

A refusal is a transaction of about a fifth of a cheap action. Refusing nine of ten such actions would need two more nodes, so refusals get a tenth of the time.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| The queue and constant-time shedding | The first load above: the light player's longest wait; successful actions per second. One run each. | 3.2 s; 5,971 | 0.56 s; 8,006 |
| The timeout of actions starts after the previous one's time | Action inputs per result at ten times the capacity, in the simulator | 6.2 | Below 1.25 |
| Saturation, and shedding of waiting actions | The third load on real processes: the longest wait | 22 to 28 s | 10 s |
| The gateway's age in a resend, and no predictions during a backlog | The same; in the simulator, with successful actions of 2,400 possible | 10 s; 10 s and 1,158 | 3.4 s; below 5 s and over 1,800 |
| CPU time instead of wall time as the charge | Not measured alone. One of nine stages had a light player's wait of 1.2 s before. | | |

`node bench/features/overload.js` has 600 players on one node. These are its stages at ten times the capacity: three of this design, before the last change above, and one of 0.6.0.

| Load | Release | Goodput per second | Of the peak | Light players' longest wait, s | The crowd's, s |
|---|---|---|---|---|---|
| Cheap actions | This | 12,510, 11,241, 11,486 | 94% | 0.40, 0.53, 0.42 | 7.8 to 8.3 |
| | 0.6.0 | 13,390 | 100% | 0.43; 2.3 at twice the capacity | 11.7 |
| Actions of 1.6 ms | This | 611, 674, 525 | 81% | 0.51, **1.22**, 0.48 | 3.9 to 4.1 |
| | 0.6.0 | 690 | 100% | 1.6 | 17.9 |
| Queries | This | 2,686, 3,195, 2,124 | 80% | 0.30, 0.18, 0.24 | 9.4 to 10.2 |
| | 0.6.0 | 4,077 | 97% | 0.51 | 27.4 |

With the CPU time as the charge, a further run of the costly load gave 556, 521 and 912 per second, 102% of its peak, and at most 0.52 s for a light player.
No run had a takeover. Two earlier runs with one stage each gave 100% and 100% for cheap actions, 87% and **65%** for costly ones, and 100% and **53%** for queries; a large build ran beside the second.
So the goal of 95% is missed, and 80% is not shown with any margin. Refusals cost goodput by design, and on four CPUs they also cost the load generator's time. Release 0.6.0 refused no query.
The crowd's waits exceed 5 s where refusals can't keep up: they include up to 128 actions per player, of which 64 wait in the client.

In `bench/features/burst.js`, a bystander waited 0.15 and 0.46 s instead of 1.6 and 1.9 s, and the payee 0.3 s instead of 0.7. The scripts that had shown
[5 to 8.5 s](bugs/reruns-take-no-turns.md) were not kept, and 0.6.0 did not reach that here.

## Wrong guesses and failures

- That shedding waiting actions would end the third symptom. A player that other players' actions kept pulling between two nodes had its inputs returned four times. The leader then dropped them, and the resend was new.
- Half of that load's CPU time went to predictions, which ran queued handlers and undid them.
- The first version ran the turns before the check of waiting two-sided actions, which therefore never found any budget. A light player's trade waited until it was shed. No test had covered it.
- A light player that sent the crowd's action once per second waited 1.0 to 1.45 s. Each player's share was one action per second, so it was not light.

## Lost inputs

A lost action had taken 1.7 s instead of 0.2 s since [requests are sent once](send-once.md). Five queues did drop actions on a live connection without a notice: the gateway's link above 4 MiB,
the relay's queue for a node that has not attached, a node's full connection, the relay's mailbox, and a handoff's 4,096 returned inputs. Each now reports its loss when it has room again.
The mailbox has no test. `SessionTest.ResendsLostInputs` covers only the fallback for a loss that nothing reports.

## Fourfold capacity

`CapacityTest` charges each received message so much that the healthy run would need four CPUs. A slower clock did not help, because periodic messages alone filled the 52 to 72 messages per second that remained.

| Receiver | Change | Longest wait before, s | After, with three seeds |
|---|---|---|---|
| Leader | Link probes follow the peer's own, after 300 ms of silence | 8.8 | 6.0, 5.4, 4.8 |
| Leader | After 123 ms | | 4.2, 3.5, 3.8 |
| Gateways | One empty feed update in five slots, once no request has come for eight | 9.8, and it stayed near 9 | 5.6, 6.6, 6.4, and below 2.8 after 12 s |

The gateways' first wait remains: the clients and the clock take about a second to slow down, and that second's messages take over three to read.

## Large loans

Not solved. A loan of 64,000 items is one message and one record, which no queue can interleave with other work. It needs loans that carry contents on demand.
