# Overload slows the clock

## Problem

[Earlier](overload-loops.md), input waited 10.5 s for overloaded replicas and 12.8 s for overloaded gateways, and the
leadership rotated. All figures here are from the simulator.

## What counts as twice the capacity

The first test raised the cost of a clock read until the healthy run would need two CPUs. The longest wait was then 80 ms:
polls coalesce, so that cost shrinks by itself. `CapacityTest` charges each received message instead, or each sent one, or each
script instruction.

## The log

Inputs waited behind 8 unsaved steps of each partition, and behind requests that each waiting action repeated every 10 ms.

| Version | Longest wait at 8 ms per clock read |
|---|---|
| Before | 10.5 s |
| `StepWindow` slows the clock, and clients batch their inputs | No result in 15 s. Busy notices and heartbeats alone exceeded the capacity. |
| Busy notices and contacts share the poll's time, requests back off, and 3 steps follow a late one | 5.3 s |
| A record's handlers share one time | 4.9 s |
| Later features | 4.6 or 5.4 s, depending on the commit |
| Idle components read no clock, and a poll's components share one time | 3.7 s; 3.7 to 5.1 s with seeds 1 to 12 |
| The check for slow machines uses the last poll's time | 3.2 s; 3.2 to 4.8 s with seeds 1 to 12 |

The rows from 5.3 s on reflect the cost model (the last two entirely), in which only clock reads take time. At twice the capacity in messages, the waits
are 2.4 to 2.8 s. Steps at half of the measured delay were rejected unmeasured: a disk that syncs in 0.5 s would cut the rate from 80% to 20%.

## Gateways

| Version | Twice the capacity in messages | 8 ms per clock read |
|---|---|---|
| Clients batch their inputs | 11.3 to 16.4 s; the feed alone was too much | No result in 15 s |
| The clock also slows while all gateways lag | 1.8 to 2.1 s | No result in 15 s |
| A late round does not yield, and clients probe and trust a late standby less | | 10.1 s, or no result with slightly different timeouts |

**Not solved:** the last column. In the first long poll, clients can't tell their gateway from a failed one, and switch. Their
activations and pings then keep both gateways saturated. The last row's changes were therefore dropped. [gateway-control-loops.md](gateway-control-loops.md) has the later solution.

## Nodes

A slower clock does not reduce the actions that players send, so only a refusal bounds their wait. A node refuses after 2.5 s,
and only if every poll of that time has left actors deferred. The longest wait is 3.1 s. [action-overload.md](action-overload.md) has the later rule.

## The leadership

The earlier attempt failed because its record had to expire. `RotationDetector` has no expiry: a series ends only when no leader has
been slow for 5 s. The first version counted leaders by address and by each voter's own detector, and still had 3 elections in 2 minutes.
It now counts terms, including those that a transfer announces, and has 2.

## Backlogs of actions

The former prefetcher renewed the priority of its pin for each waiting action, which returned every loan that it had fetched. An older pin
could deadlock with another actor's. So prefetched loans are now a cache that any recall ends. Reading a script's arguments would
have missed computed ids; a run that is undone finds both. With syncs of 40 ms, 200 random teleports among four districts take 25 ms each.

## Large grants and drains

With players first, a takeover of 2 MB at 250 kB/s keeps the 5 s. At 120 kB/s, with two successors, it did not: they timed out behind
their own grants. That was not repeated after the leader's queue was shortened.

A drain copied the set of all remaining roots twice per step, and moved 500 of them. On real processes, on four CPUs of a busy machine,
`scenarios/stalls/drain_accounts.js` now takes 3.4 s for 125,000 accounts and 12.7 s for 500,000, one run each.
