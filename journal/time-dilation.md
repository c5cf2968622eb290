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
