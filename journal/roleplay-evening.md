# The roleplay evening

## Problem

The growth scenarios only walk and trade. A real evening has scripts, interiors, chat, fights, lossy networks and stored data, and none of that had run together under the checker.

## Options

| Option | Verdict |
|---|---|
| Loads in JavaScript, like `bench/features` | They check totals but no view or promise, and their clients saturate first. Not chosen. |
| The example city's scripts | Their actions need phone numbers, jobs and offers, which every bot would have to learn. Not chosen. |
| **Generic script calls in the scenario format, and a small world in `examples/evening`** | Chosen. The checker replays a script's effects, but compares them with no game rule. |
| One cohort for each role and network | It needs no new key, but 15 cohorts. `player_percent` divides each cohort instead. |
| One latency limit for each network | The target is one figure above the round trip, so `observer_excess_latency_p99_ms` subtracts it from each sample. |

All script actions are one class, so the fifth that query or search decides its p99 together with the rest. A change of interior is under 2% of it.
The losses are simulated in the bots. No session ends, since all begin together and last 90 minutes. A rehearsal has no stored records, and gets the history and backups only with `--operations`.

## First runs

0df01238, one run each on an idle machine with 32 vCPUs. The bots' lag p99 was 0.6 ms.

| | 1,000 players, 120 s, with a node and the leader killed | 3,000 players, cut to 90 s, without faults |
|---|---|---|
| Verdict | Pass | **Fail**: two characters had a clock rate of 0.982 in one interval |
| Observer p99 above the round trip, all classes together, ms | 71 | 129 |
| View completeness | 1 | 0.99997 |
| µs per player-second: gateways; replicas; nodes | 1,924; 577; 443 | 2,247; 461; 399 |
| Cores of the history; of the leader's apply thread | 0.13; 0.13 | 0.47; 0.35 |
| Mean downlink: all; the plaza, kB/s | 14.9; 45 | 17.9; 62 |
| `commit`: median; p99; longest, ms | 2.2; 5.5; 112 | 3.1; 29; 158 |
| The gateways' memory at the start; at the end, MiB | 298; 428 | 726; 1,243 |

In order of size, the next work is:

1. **The gateways' frames,** with two thirds of the CPU time, as at the festival. Scripts, timers and searches together leave the nodes at 0.4 ms per player-second.
2. **The gateways' memory,** which had not levelled off when the runs ended. Each worker keeps its own copy of 120 s of events; in a smaller city, the growth ended then. The required 10 minutes with flat memory were not run.
3. **The tail of `commit` at 3,000,** which is ten times its median. Checkpoints and backups of 3 million dormant items and 3 million records are the untested suspects.
4. **The apply thread,** which takes as much for 3,000 players as it may for 10,000.
