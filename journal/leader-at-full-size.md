# The apply thread with 10,000 players

## Problem

In run 7 of [ten-thousand-players.md](ten-thousand-players.md), the leader's apply thread used 0.70 of a core and its feed 0.35. `commit` had a
median of 13 ms and a p99 of 93. Timers ran over 25 ms late 104 times in 40 s, against never on the nodes' machines, so the cause was not the host.

| Share of apply's samples | Work |
|---|---|
| 16% | Finding a moving object's row and computing its pose: up to five dependent cache misses per lookup |
| 15% | The kernel: wake-ups and page faults |
| 9% | The characters' trails, including their first lookup of each object |
| 4% | Move sequences |
| The rest | No function above 3% |

A checkpoint came every 8 to 11 s, because entries count towards its interval. Its slices loaded the thread for a second, and its capture stopped it for about 60 ms.

## Changes

The first three were measured together, in runs 12 and 13. Machines differ between runs by a factor of up to 2, so the figures are indicative.

| Change | Reason | Effect |
|---|---|---|
| Lookups are prefetched in passes: index, object and location, block, row | Each pass overlaps its misses | Apply uses 0.52 core. Row lookups, with the prefetching, fell from 676 to 274 samples per 5 s. |
| A checkpoint copies one slice per 3 ms, and the store flags what changes meanwhile. The capture copies those objects and the motion columns; a background thread computes the poses. | The capture wrote back and copied every object | In run 12, checkpoints included, every slot was applied within 40 ms of its start. |
| A poll applies for about 3 ms | A replica neither replicates nor acknowledges while it applies | `commit` has a median of 7 to 8 ms, and a p99 of 18 to 20. |
| The parts of a large crowd go to nodes with few players | They weigh little, so one node had six of them, and half a core | A slot's last step was proposed after a median of 4.8 ms in run 19, against 13.0 and 12.6 in runs 17 and 18. In run 21, where slow nodes had lost their players, it was 10.4. |
| A takeover scans without computing poses, and prefetches | One of 56,000 objects stopped the leader of run 18 for 390 ms | On a busy machine, once, for about 90,000 objects: 66 to 29 ms for the record, 46 to 19 for the live index, and 85 to 45 for the grants |

**A limit per poll had [failed before](leader-cost.md),** because a poll has a fixed cost. The first version here also applied an eighth of the backlog, and
inputs still waited 8.7 s in the simulator's overloaded leader. The limit now follows the measured fixed cost.

## What gained nothing

| Option | Result |
|---|---|
| 6 nodes instead of 12, a lead of 27 ms for the NPCs' step, and huge pages in the replicas, together (run 13) | Half the batches, but apply still used 0.51 core. The last step was proposed after 12 ms instead of 7, and applied after 20 instead of 18. |
| A busy loop at idle priority on every vCPU (runs 13 and 14) | Steal fell to an even 9% on machines that had up to 45%, so it is mostly the wait of a vCPU that wakes. But the bots' lag p99 rose to 22 ms, and the last apply's p99 from 35 to 46 ms. |
| Fewer checkpoints on the leader | Not built. Each would still have failed the clock rate, and a restart would replay longer. |

## What remains

Apply's profile is flat, with a quarter in the kernel. At 0.5 core it would saturate near 20,000 players of this mix. A takeover is still one
record, which stops every player for about 1 µs per object and more for the new owners' first steps.
