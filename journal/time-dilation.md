# Time dilation

## Problem

An overloaded partition must slow down to no less than 10%, measured by displacement. Meanwhile its
node must keep sending heartbeats, or the coordinator takes it for dead, and the node's other
partitions must keep their rate. A node has one thread.

## Options

Only the chosen design was built; the others were reasoned about.

| Option | Why not |
|---|---|
| Spend a step's script time in one call | A 450 ms call blocks heartbeats, inputs and every other partition. |
| A thread per partition | The seeded simulator could not replay it, and the partitions would need locks. |
| Shrink the step's game time instead of stepping less often | The cost per step stays, so nothing is relieved; and integer velocities would change every step. |
| Move first, and spend the script time afterwards | It hides the script's latency, which a real script whose effects are in the batch could not do. |
| **Spend script time in 2 ms slices, one per poll and in turn among partitions, then move** | Chosen. |

The floor is a deadline, not a budget: 9 slots after the previous step finished, the rest of the
script time is dropped. A budget of CPU time would fail when the process is throttled or shares the
thread with a second overloaded partition. A deadline of 10 slots would give exactly 10% before any
overshoot, so it would break the promise.

## Catch-up

A partition that is at most 4 slots behind takes every missed step at once. After a longer stall it
skips to the current slot, because a burst would look like a speed hack. A step that itself took
longer than a slot owes nothing, but leaves the current slot due. Skipping that one too would make
a partition with 60 ms steps wait for each boundary, and run at 50% instead of 83%.

## Measurements

On the simulated clock, by an NPC's displacement over 5 s (`tests/simulation/time_dilation_test.cpp`):

| Script time per step | Its partition | Another partition of the node |
|---|---|---|
| 45 ms | 1.00 ± 0.01 | |
| 125 ms | 0.40 ± 0.01 | 1.00 ± 0.01 |
| 1 s | Between 0.10 and 0.125, shedding; no heartbeat gap above 55 ms | |

On real processes, once: `scenarios/smoke.toml` for 32 s without its faults, with 100 ms of script
time per member of five three-member groups, on a machine with a load average above 50. The lowest
clock rate was 0.110, the longest stall 494 ms, and there was no false takeover.

## Real handlers

All of the above used the synthetic cost, which can be sliced. Measured handler time fed the step's
cost but named no object, so the coordinator never isolated a region for it. Each root now has a
smoothed cost. It is reported only if handlers are more than half of the step, because any reported
cost makes the coordinator cut by players instead of by weight.

The simulator's clock can now advance by a handler's instruction count. The first test with it broke
the floor: with handlers of 100 ms the rate was 0.080. The deadline was compared with the time before
the slice, and a handler can't be interrupted. A step now ends once a poll as long as a recent one
would pass 9.5 slots. With 9 slots, handlers of 50 ms gave 0.126 and shed more than necessary.

## The clock rate with 10,000 players

Four runs on separate machines had a `clock_rate_min` of 0.976 to 0.988, from up to 33 players each. Their nodes stalled for 55 to 150 ms at times.

**Method.** `CrowdedBorderTest`'s crowd with as many grapples as trades, syncs of 5 to 25 ms, and one node paused per second, for 70, 120 or 170 ms. Each duration ran with 10 seeds and phases.
A temporary trace listed the slots of each player's steps, about 26,500 per run.

**A wrong guess:** that a194c845, which saves transactions before a catch-up step, loses steps. With pauses of 120 ms, the lowest rate was 0.974 with and without it.

**Lost and repeated steps.** A node that resumed handled its grants before its overdue steps, so an arriving character was up to three slots ahead of the partition. A grapple then coupled it to a local one.
A group takes the steps of its steering root, so the other member lost or repeated the difference. A partition now takes its overdue steps, up to the grant's covered slot, before it adopts the groups (`PausedDestinationTest`).
Delaying the action instead was not built: it needs a check wherever actions and scripts couple roots. A partition whose step is waiting for scripts or for the log still adopts at once.

| Of 30 runs | Before | After |
|---|---|---|
| Couplings that lost or repeated steps | 20, in 13 runs | 0 |
| Runs that violate P24 | 17 | 12 |
| Lowest `clock_rate_min` | 0.964 | 0.964 |
| Lowest `view_completeness` | 0.9994 | 0.9995 |

**Late steps cause the rest, and the gate still fails.** The checker ends an interval at the first step that the leader appends 5 s or more after the interval's start. If that step is 120 ms late,
the interval has 100 steps in 5.12 s, a rate of 0.977. The catch-up steps count for the next interval, which is then too fast. So any delay above 50 ms at an interval's end violates P24, although no step is lost.
A pause of the leader has the same effect. The checker was not changed.

The runs with 10,000 players were not traced, but three observations fit late steps:

- Most reported intervals start within 150 ms of another one. Those that contain a lost step would start anywhere in the preceding 5 s.
- `speed_ratio_max` mirrors `clock_rate_min`: 1.013 and 0.985, 1.012 and 0.988, 1.030 and 0.976, 1.022 and 0.979.
- Only players were reported. Their intervals restart when they stop, so one ends in nearly every slot, while those of NPCs that keep moving all end together.

A leader that paused for 200 ms also made five players lose five steps each, which matches the limit of four slots for a player's transit. That gives a rate of 0.95, which none of the four runs had.
