# Inputs whose handoff misses the step

**Problem.** On separate machines a purchase's p99 was 20 ms above a move's, and a festival without
faults had stalls of 108 to 150 ms.

## Cause

`tests/simulator/missed_step_test.cpp` sends a move right after a step, and a cross-owner purchase
later in that slot. Times are simulated, in ms. "Without" rows disable only that mechanism.

| Purchase sent at | 34 | 36 | 38 | 40 | 42 | 44 | 46 | 48 |
|---|---|---|---|---|---|---|---|---|
| Until its result, without the early save | 18 | 16 | 14 | **62** | **60** | **58** | 55 | 53 |
| With it (4d8a39e) | 18 | 16 | 13 | 25 | 23 | 21 | 55 | 53 |
| Until the move is saved, if it follows the grant | 51 | 51 | 51 | **100** | **100** | **100** | 51 | 51 |
| If it precedes the grant (f0e32fb) | 51 | 51 | 50 | 52 | 52 | 54 | 51 | 51 |

So an action's class was slower by the duration of a handoff. The stall was the buyer's move: it came back
from the former owner after the grant, and the step that caught up ran without it.

## Designs

The roofline for the worst class is the moves' own p99: 49.5 ms for the step, plus a commit and a round.
The load is the festival's peak, with seeds 201 to 203, and each pair of rows ran alternately.

| Design | Worst class p99, ms | Moves | Transactions, at the sender | Longest stall | Cores | Plaza, kB/s |
|---|---|---|---|---|---|---|
| 16 cores with some steal: wait for the step | 73.9, 63.7, 76.3 | 65.8, 63.0, 72.0 | 66.3, 62.7, 69.5 | 128, 114, 117 | 2.18, 2.01, 2.17 | 26.3, 26.7, 26.2 |
| **Only overdue actions**, with f0e32fb and 820306f | 60.7, 78.5, 59.9 | 61.6, 78.6, 61.0 | 60.5, 74.5, 59.9 | 82, 128, 104 | 1.92, 2.36, 1.85 | 26.2, 27.2, 26.4 |
| 8-vCPU VM: **only overdue actions** | 62.9, 63.8, 64.1 | 64.7, 64.1, 65.2 | 63.8, 63.2, 63.1 | 90, 82, 81 | 1.98, 1.87, 1.96 | 25.8, 26.0, 25.7 |
| Every action, each 10 ms (fc0e9e2) | 62.5, 64.3, 63.2 | 64.4, 64.9, 64.9 | 59.8, 60.4, 59.9 | 102, 81, 101 | 2.22, 2.16, 2.18 | 26.9, 27.2, 26.9 |

With either design no class is slower than the moves, so saving every action buys no score for 13% more
CPU and 4% more bytes. What remains above 60 ms is the moves' path. With 1 ms added to every link of the
replicas, on an overloaded 8-vCPU VM, the worst class fell from 122, 126 and 149 ms to 100, 114 and 120.

- The first version also counted actions that a script's budget had deferred. `PacingTest` then found
  2,400 creations in one slot instead of at most 1,424.
- Catch-up steps already started a round each. They now share one with the overdue actions, so the
  design costs no measurable CPU.

## The example's scripts

They seemed to cost 30 ms in two runs on a host with steal, and cost nothing on an idle one. At e9a0c7a, a
plain and a scripted festival ran at the same time on a machine with a load of 45, one pair per row:

| | Observer p99 of all samples, ms: plain; scripts | Cores | Handoffs per player and second |
|---|---|---|---|
| As it was | 284; 332 | 2.75; 2.93 | 0.090; 0.094 |
| With 20% steal on replicas and nodes | 296; 192 | 2.65; 2.72 | 0.095; 0.091 |

The scripts add 2 to 7% CPU and no handoffs, and the difference in latency changes its sign. The 30 ms were
not reproduced. The likely cause is that the host's steal differed between the runs: their bots also
lagged by 5 to 6 ms, and the servers used 0.7 core more, four times what the scripts explain. One real
difference is that `accept` fetches the seller from within its handler; that wait now counts as overdue too.

## Planned handoffs

`handoff_storm.toml` can't exceed about 29,000 per second, because its four nodes own no more roots. The
limit of 500 roots per step allows six nodes 60,000. With `target_count = 6`, on the 8-vCPU VM:

| Departures | Handoffs per second | Observer p99, ms | Longest stall, ms |
|---|---|---|---|
| Right after the step | 44,450; 42,730; 41,850 | 251, 101, 93 | 273, 160, 144 |
| **All but 32 a quarter slot later** (756d670) | 44,460; 42,790; 41,860 | 127, 94, 147 | 162, 148, 174 |

Only one of the six runs held every gate on those 4 cores, and they don't separate the designs. The second
stays because it keeps the grants out of the players' commit. Three runs had a clock rate of 0.98, with a
drain across the end of a 5 s interval; one with the drains inside the intervals had 0.996.

In those runs the partition did not wake for the second part, which so left at the node's next poll, up to half
a slot after the step. The version that wakes has not been timed.

## The plaza of 5,000

In one 5 s profile on the shared machine, whose run was overloaded, the eight nodes took 0.5 core, the busiest
0.12, and the gateways 5.5. No function of the nodes had over 4.3% of their samples. They were left as they are.
