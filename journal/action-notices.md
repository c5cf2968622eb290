# Action notices

## Problem

An action runs on arrival, but waits up to 50 ms for its step. The goal at the festival is an observer p99 of 20 ms. Extra rounds for all sessions
[cost more and gain little](overdue-actions.md).

## Design

A node flushes the action as `BATCH_ACTIONS`. The gateway then runs a round for only the parties and their near observers. A notice is an ordinary frame
without the NPCs' early steps, so order, resumption and the oracles need no new case. The next frame repeats its near rows, which clients ignore.

Both costs have a limit:

- The partitions of a shard share a number of records per slot, so the leader's load does not grow with the city.
- The plaza has 200 actions per second with about 100 observers each, which would double the festival's frames (computed). So observers get notices only on
  a gateway with at most 256 sessions.

## Measurements

In the simulator, a purchase reaches its buyer and a near observer within 15 ms, if it is sent 5 to 29 ms after a step.

The festival of [gateway-profile.md](gateway-profile.md) ran alternately with seeds 9311 to 9313. Only parties got notices. Other work saturated the machine, and
**all six runs failed** the view completeness, so their latencies say nothing.

| µs per player-second | Before notices | 48 records per slot |
|---|---|---|
| Replicas | 327, 327, 325 | 370, 408, 420 |
| Gateways | 940, 874, 928 | 900, 989, 1,034 |
| All servers | 1,497, 1,436, 1,484 | 1,493, 1,637, 1,698 |

That is about 10% more, and the limit is 1,500 µs. So the nodes' flush is off by default, and **the goal of 20 ms is missed.** Gateways always send notices
for the actions that a handoff has flushed.

## Surprises

- Each flush takes a tick of the whole partition, so ticks advance several times per slot. Interpolation and prediction must use the frame's slot as time.
- With the flush always on, the simulator's log at twice its capacity ended at the full clock rate. The probable cause is that a dilated partition stops flushing, which
  removes the overload. The clock may therefore oscillate on a log that can't afford the flushes; [it did](bugs/notices-slow-the-clock.md).
