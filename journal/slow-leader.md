# Moving the leadership off a slow machine

## Problem

With 50 ms of delay, 5% loss or 75% steal on the leader, the festival's observer p99 was 406 to 1,001 ms,
and Raft kept that leader. On rented machines a leader stayed at 18% steal beside followers at 3% and 5%.
The same faults on a follower cost nothing, so one transfer is the whole cure. The difficulty is the
decision: within 3 s, and never because of chance or of the leader's own load.

## What is measured

| Option | Verdict |
|---|---|
| Steal from `/proc/stat`, or run-queue time from `schedstat` | Only reasoned about. They see neither a stop signal nor the network, and an idle follower accrues less steal than a leader on an equal machine. |
| Round trips on the Raft connections | Only reasoned about. The leader's carry hundreds of writes a second, and the followers' none, so equal loss would always accuse the leader. |
| **Probes on separate connections, less each end's CPU time** | Chosen. In the simulator, a leader that works 45 ms of every 50 stays. |

An accident confirmed the second row. The first build raised the probe rate only on the leader's links.
With 5% loss everywhere, each of 6 seeds then had 3 or 4 transfers in 30 s.

## Telling loss from chance

A Monte Carlo model of three replicas (500 runs for times, 200 for rates), with 50 probes a second and
50 ms per loss:

| Statistic and reference | Time to a transfer at 5% loss: median, p99 | Transfer at equal 5% loss: in its first 10 s; in a later minute | The same at equal 1% loss |
|---|---|---|---|
| Trimmed mean of 100 ms maxima; the best follower | 2.0, 5.5 s | 19%; 77% | 0; 0 |
| The same; the best voter's mean plus 2 deviations | 2.0, 4.6 s | 8%; 0 | 0; 0 |
| Ranks 3 to 8 of 16 | 1.6, 3.4 s | 25%; 0 | 1%; 20% |
| Ranks 3 to 6 | 1.4, 3.0 s | 27%; 0 | 12%; 66% |

No statistic was both quick and quiet: there were too few samples. So the rate is 24 a second, and 167 on
all links after a stall. The rest was tuned on the real replicas in the simulator, with 3 and 5 voters:

| Step | Seeds with a transfer at equal steal | At equal loss of 200 ms each | 18% steal not left in 40 s |
|---|---|---|---|
| Mean plus 3 deviations; threshold 1.5 times plus 4 ms; stall of 15 ms | 6 of 60 | 52 of 60 | 27 of 60 |
| A rise of the best delay counts as deviation at once; stall of 8 ms | 0 of 60 | 12 of 60 | 25 of 60 |
| 1.25 times plus 2 ms; any voter may raise the rate | 1 of 40, after the onset | 6 of 40, at the onset | 0 of 40 |
| 1.4 times plus 2 ms | 0 of 200 after the first 3 s | 0 of 200 after the first 3 s | 2 of 200 |

In the last sweep, all 2,400 slow leaders were replaced within 2.9 s. One transfer at the onset of equal
random faults remains possible; waiting longer would miss the 3 s.

## Rate limit

A token bucket would let a slowness that follows the leadership, such as a saturated network interface,
rotate the leader for ever at the bucket's rate. So the hold triples, and decays only while no transfer is
due. The same class keeps a replica that could not reach the gateways or another shard from being chosen
for its speed. Remembering each former leader's delay was considered instead, but three faults within
20 s would have left no candidate.

## Wrong guesses

- That a lower stall threshold would reveal 18% steal. The margin of 4 ms was the obstacle.
- That the election at equal steal in the third row was a timeout. The log showed a transfer: the
  fastest of five voters is further below the mean than the fastest of three.

## Result

The leader faults of `slow_machines.toml` in a 36 s run, on an idle 8-vCPU cloud VM with 4 for the servers,
seeds 201 to 203, alternately. "After" is the second row above together with the
[shorter timeout](raft-elections.md#a-shorter-timeout), and still sent snapshots after a leader change.
Observer p99 in ms:

| | Healthy | Delay | Loss | Steal |
|---|---|---|---|---|
| Before | 80.7, 70.6, 89.2 | 736, 1,004, 962 | 563, 411, 448 | 1,549, 1,176, 1,476 |
| After | 61.1, 62.7, 79.3 | 62.6, 71.5, 79.6 | 99.6, 71.0, 91.0 | 74.9, 75.9, 71.0 |

At 9e01404, with the final thresholds and the resumed feed, six runs of each scenario on such VMs:

| Faults | Healthy | Delay | Loss | Steal | Leader changes per run |
|---|---|---|---|---|---|
| Leader | 63.0 to 71.9 | 62.7 to 80.7 | 63.7 to 94.0 | 64.2 to 73.5 | 3 |
| Follower | 63.1 to 68.5 | 62.5 to 68.7 | 64.0 to 69.2 | 63.5 to 67.7 | 0 |
| None | 63.2 to 72.3 | | | | 0 |

Five of the six leader runs stayed within 10 ms of their healthy figure. All 18 runs, those without a fault
too, violated P23 at that commit.

Moderate steal was tested only in the simulator. A kernel that does not subtract steal from a thread's CPU
time hides the part of it that interrupts work; the part that delays a wake-up still shows.
