# Steering, plazas and slow machines

## Problem

98% of the festival's movement rows had no content, because NPCs walk in straight lines. The new metric
`steering_step_fraction` is 0.006 there. The faults stopped or cut off a process, but none made it slow
in the way that cheap machines are.

## Steering

Only the last option was built.

| Option | Objection |
|---|---|
| Operators send new routes | A million actions per second |
| A wander radius of one step | Each step saves a `waypoint` transaction, which measures something else |
| Circles, or a zigzag | An encoder could predict them, which would flatter it again |
| **`Route.weave_degrees`: a random walk of the deviation from the waypoint's bearing** | A new route field |

The turn is a hash of the saved position, the id and the route's seed, so a handoff changes nothing. It is
at least half of the angle: a walker at 0.8 m/s moves 164 quanta per step, so a turn below 0.5° can round
to nothing. The measured fraction is 0.9999.

A player's step changes its velocity only if a new move has arrived. At 20 Hz, with the bots' frequency
error and any jitter, some steps would have none, so that scenario sends 22 moves per second. The first
version added the turn to the planned direction, and its test found one move in 4,000 in which a change
of that direction cancelled the turn. Such a move now turns again.

## Plazas

`wander` crosses the whole plaza in one straight line, and turns and stops within one move. `stroll` has short
walks, limited acceleration and turn rate, sidesteps and stops. 69% of its steps steer. The parameters are
plausible values, not fitted to a recording of people. Destinations lie in a uniform direction, since
steps toward uniform points would gather the crowd at the center.

That fraction was first a validity entry. With 5,000 players it fell to 0.19, because the overloaded
servers skipped moves. The system's failure must not make a run inconclusive, so it is advisory there.

## Slow links and stolen CPU

| Option | Objection |
|---|---|
| `tc netem` | Needs privileges, and a namespace per process to select its links |
| **The partition proxy, with a transit queue** | Loss is a model: head-of-line delay, without a congestion window |
| The same proxy for a gateway's clients | Thousands of connections through one thread would add their own lag |
| **The bots delay the messages of that gateway's connections** | The gateway's socket gets no back-pressure, only late acknowledgements |

The proxy used to hold one chunk and read nothing meanwhile. A delay of 50 ms would then have been a
bandwidth limit, and up to 100 ms. Chunks now wait in a queue while the proxy reads on.

The model agrees with the earlier runs that delayed real machines by 50 ms. Observer p99 in ms, one run each:

| Delayed | Separate machines, 776c976 | `slow_machines.toml`, 9ac1ce1 |
|---|---|---|
| Leader | 769 | 701 |
| One gateway of two | 190 | 168 |
| One node of eight | 243 | 274 |

`steal_cpu` stops the process with signals, as `limit_cpu` does, but for exponentially distributed
periods. A fixed period would lock to the tick. Its quota is a share of the time and not of the CPU that
the process needs: a node that needs a tenth of a core still keeps up at 25%, but late.
