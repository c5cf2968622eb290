# The festival on separate machines

## Problem

`nimbara bench` starts every process itself, reads one clock and injects faults with signals. It can't
show a real power loss, a machine that vanishes without a TCP reset, or clocks that disagree.

## Design

| Question | Options | Choice |
|---|---|---|
| Who starts servers and injects faults | A daemon of ours on each machine; the operator's own tools | The operator. A daemon would be a remote command service to secure, and it can't cut power. `nimbara rehearse` only prepares, runs bots, resolves targets and checks. |
| Record times on the bots' clock | Trust NTP; fit an offset between each input's send and result; sample the leader's clock | Sample it, per term. A fit would make the check of P17 (a batch's time lies between send and result) nearly circular. The other two were only reasoned about. |
| Bots on several machines | By cohort (3fb7943; runs 1 to 12); by player index (c66b3a6) | By index, so that one large cohort can spread. Riders and burst participants read other bots' positions from memory, and stay together. |
| Inexact fault times | One time; an interval | An interval. Windows must start at the earliest time, but P1 may assume that a majority is stopped only from the latest. |

The estimated clock error was at most 3.4 ms without added delay. With clients at 80 ms it is
bounded only by 81 ms, the sum of two half round trips; the delay was symmetric, and P17 held.

## Machines

Virtual machines on AMD EPYC with 4 GiB per core: 3 replicas of 4 cores, 2 gateways of 8, 8
simulation nodes of 1, and 2 load machines of 8 (the crowd on one, the other 600 players on the
other). Default settings, with the archive on. In runs 6 and 11 the first replica's machine also ran a
gateway and two nodes. The gateway fault hit the first gateway, not the one with most sessions.

**The network is tunnelled through user-space processes on each machine's own cores, with an MTU of
60,000 bytes, and processors vary by up to a factor of 2 between machines.** The tunnels used 0.7 to
0.9 core on a gateway in run 2, more than the gateway itself. An idle round trip took 1 to 3 ms, but on player
connections TCP's smoothed round trip was 11 to 38 ms (see [the second series](#second-series-cpu-steal)).
`fdatasync` takes under 1 ms. Each row below is one run, and every run is listed.

## Runs

"Load" is the festival without its faults; the 60 s form ends with the crowd in the plaza. Latencies
are steady p99 in ms; the observer's is of the worst class.

| Run | Commit | Scenario | Observer | Move | Generator lag | Result |
|---|---|---|---|---|---|---|
| 1 | e9c9a44 plus 3fb7943 | `smoke.toml` without faults | 62 | 63 | 0.6 | Pass |
| 2 | e9c9a44 plus 3fb7943 | Festival | 290 | 202 | 1.9 | Fail: latency, completeness 0.9966 (P23), P6 |
| 3 | 505e705 | Load, 60 s | 103 | 88 | 1.2 | Fail: latency only |
| 4 | 505e705 | Load, 7 machine faults | 152 | 133 | 4.2 | No violation; inconclusive, and latency fails |
| 5 | 97717f7 | Load, 3 replica faults | 94 | 88 | 2.0 | Pass |
| 6 | 97717f7 | Load, 60 s: a host, then all servers lose power | 3,005 | 2,688 | 1.5 | Nothing lost; fail by a checker defect, see below |
| 7 | 97717f7 | Load, 60 s, 4 nodes at 40 ms plus 0 to 20 ms of jitter | 163 | 121 | 1.3 | No violation, no false takeover |
| 8 | 5fc01ed | Load, 60 s, clients at 80 ms and 1% loss each way | 309 | 278 | 9.4 | 3 gateway switches (P6); inconclusive by lag |
| 9 | 994e522 | Festival | 104 | 83 | 1.0 | No violation; fail: latency of `sell` (other classes 77 to 94) |
| 10 | 3fcfa71 | Festival with 4 gateways | 98 | 91 | 0.5 | Every criterion holds; fail: P6, 5 clients after the leader kill |
| 11 | 3f470a0 | As run 6 | 125 | 101 | 4.6 | No violation; inconclusive, and latency fails |
| 12 | 3f470a0 | Festival | 104 | 86 | 3.7 | No violation; inconclusive, and latency of `sell` fails (others 82 to 99) |
| 13 | fdbb741 plus c66b3a6 | Festival, 4 load machines | 113 | 112 | 4.7 | No violation; inconclusive, and latency fails |

**No festival run of this series got the verdict `pass`.** Runs 9, 12 and 13 violated no promise
and met every required criterion except the observer p99 of 100 ms. Runs 14 to 18 are
[below](#second-series-cpu-steal).

No run lost an acknowledged transaction, and no server exited without a fault.

### Stalls

The longest stall of any client, in ms. Power loss drops unsynced writes and closes no connection.

| Fault | Stall | Run |
|---|---|---|
| Kill of a simulation process, 8,300 objects | 132 to 172 | 9, 10, 12, 13 |
| Pause of the plaza's owner, 10 s | 436 to 516 | 9, 10, 12, 13 |
| Kill of the leader's process | 448, 442, 290, 300 | 9, 10, 12, 13 |
| Kill of a gateway's process | 923, 150, 524, 255 | 9, 10, 12, 13 |
| Power loss of the leader | 1,123 | 4 |
| Power loss of a follower | 145 | 4 |
| Partition of the leader, 10 s | 836 | 5 |
| Partition of a simulation machine, 10 s | 526 | 4 |
| Partition of a gateway, 10 s | 932 | 4 |
| Pause of a simulation machine, 10 s | 505 | 4 |
| Pause of a gateway, 5 s | 910 | 4 |
| Destroyed simulation machine, 7,505 objects | 498 | 4 |
| Destroyed follower; its empty replacement was a voter 0.6 s after it started | 138 | 5 |
| Then a kill of the leader, which the replacement succeeded | 445 | 5 |
| Power loss of a host with the leader, a gateway and 2 nodes | 1,578, 1,530 | 6, 11 |
| Power loss of every server machine within 0.8 s; restarted 5.7 s later | 8,291, 8,529 | 6, 11 |

A reclaimed node had drained and exited 0.6 to 0.9 s after its notice.

## Findings

- **Run 2 was slow, and my first guess was wrong.** The machines use BBR, so I suspected pacing. `ss`
  showed pacing rates of 0.4 Gbit/s and more, and under 0.1% of segments were retransmitted. The
  next commits cut the plaza's downlink from 102 to 63 kB/s and built frames in parallel, and the
  move p99 fell to 88 ms; I did not separate the two changes.
- **P6 in run 2.** After the gateway kill, all 1,000 clients stayed on one gateway, and 8 s later all
  left it at once as silent. Overload of that machine's link is likely but unverified. No mass switch
  recurred. Run 4 also had long periods with one gateway, and a high latency.
  Gateways even out their sessions since 976a73f.
- **P6 in run 10.** 0.4 s after the leader kill, 5 clients left a healthy gateway. The same showed on
  one machine: gateways get their new snapshots in turn. d520c7e fixed it; runs 11 to 13 have it.
- **Generator lag, and a second wrong guess.** I blamed the crowd's single load machine and spread the
  bots over four (run 13). Lag and latency got worse, and no load machine was more than a third busy.
  A 10 s sample of each run showed CPU steal by the hypervisor: on the first load machine 1.6% and 0.5%
  in the valid runs 9 and 10, but 16% and 9% in runs 12 and 13, and 31% on a gateway in run 13. Steal
  and the tunnels are the likely causes of the missed 100 ms; no run on dedicated machines confirms it.
- **A checker defect in run 6.** The window of a crash ended 5 s after the crash, even when every
  machine was still down. So the takeovers of 8 dead sessions counted as false, and the outage as
  steady (P20 at 994,728 changes per second). The window of a fault with `exceeds_single_failure` now
  ends 5 s after the restart, like its waiver of the 5 s limits. Single faults are unchanged. Run 11
  repeats the run with that checker.
- **Distant nodes (run 7).** The coordinator kept the plaza on near nodes, so observed moves had a p99
  of 86 ms and trades 85 ms. The worst class, `remote_pay`, involves players anywhere in the city.
- **Lossy clients (run 8).** The median was 148 ms. The p99 is about one retransmission later. Three
  clients in 60 s switched gateways, probably after consecutive losses, and kept their sessions. The
  checker reports that under P6, since it knows only the scenario's network profiles. With the large
  MTU a frame is one packet; at 1,500 bytes more frames would be hit.
- **Losing the leader together with nodes costs about 1.6 s**: an election, then the new leader's 1 s
  `attach_timeout` for the dead sessions. I left that timeout, since all live nodes reattach in the
  same second and a false takeover costs more.
- **A silent loss of the leader or a gateway misses the 750 ms goal here.** Detection takes 0.4 to
  0.5 s. These faults were not repeated after the later gateway changes, with which the stall of
  a killed leader fell from 0.45 to 0.3 s.

## Second series: CPU steal

The question was whether steal, the tunnels, the machine sizes or the product caused the missed 100 ms.
Each machine now logged its steal and the CPU time of its tunnel and its role every second, and sent
about 25 ICMP echo requests a second to its peers during the load. The kernel answers those, so their
round trip contains the tunnels and the hypervisor but none of our code.

### Deployment

Replicas, gateways (`--threads 4`) and 4 load machines had 8 cores each, and simulation nodes 4. Run 18
returned to the first series' sizes. The caveats under [Machines](#machines) apply, and the gateway kill
again hit the first gateway.

Roles were assigned before each run, from a pool of 30 machines (9 more of 1 core for run 18):

1. A probe computes for 15 of every 50 ms on every core, for 6 or 12 s. Exclude a machine with more
   than 0.1% of steal.
2. Exclude a machine with a mean steal above 5% in an earlier run. I added this after run 14.
3. Sort the rest by the probe's loop speed. Gateways get the fastest, then replicas, then bots.

Run 15 had no new probe: it reused run 14's machines, except one load machine excluded by rule 2. Run
18 had too few 1-core machines for rule 1, and took the 8 with the least steal (at most 0.34%).

### Runs

Every run is listed. "Machine faults" is the festival's load with a power loss of the leader's machine
at 20 s (restarted after 6 s), a partition of a gateway at 45 s, a pause of a simulation machine at 70 s
(10 s each), and a destroyed simulation machine at 95 s. Latencies are p99 in ms, as above.

| Run | Commit | Scenario | Observer | Move | Generator lag | Most steal on a gateway or replica: mean, worst second | Verdict |
|---|---|---|---|---|---|---|---|
| 14 | 6cfe620 | Festival | 83.3 | 74.8 | 1.59 | 1.3%, 13% | Pass |
| 15 | 6cfe620 | Machine faults | 211.5 | 138.9 | 0.86 | 9.5%, 57% | **Fail**: latency, completeness 0.9971 (P23) |
| 16 | 01e49c7 | Machine faults | 80.4 | 74.3 | 0.71 | 4.6%, 15% | Pass |
| 17 | e16e05f | Festival | 93.6 | 86.1 | 0.51 | 0.8%, 34% | Pass |
| 18 | e16e05f | Festival, the first series' sizes | 82.3 | 77.3 | 1.12 | 1.7%, 11% | Pass |

Run 16 differs from run 15 in its machines; the commits between them are not latency changes. No run
lost an acknowledged transaction or had a false takeover, and no server exited without a fault.

Stages as p50 / p99 in ms. They cover only the last leader's term: about 45 s of a festival, and 100 s
of a run with machine faults.

| Run | `step` | `commit` | `frame_wait` | `frame_round` |
|---|---|---|---|---|
| 14 | 2.7 / 7.8 | 5.8 / 13.2 | 5.3 / 10.6 | 2.2 / 4.9 |
| 15 | 2.4 / 8.6 | 6.0 / 15.0 | 6.0 / 17.1 | 2.7 / 16.4 |
| 16 | 2.1 / 4.3 | 6.3 / 10.6 | 5.3 / 11.1 | 2.9 / 5.8 |
| 17 | 2.5 / 12.1 | 7.8 / 24.2 | 6.6 / 14.4 | 2.5 / 6.9 |
| 18 | 2.7 / 6.9 | 6.3 / 12.6 | 6.9 / 13.2 | 3.3 / 9.7 |

| Fault | Longest stall in ms | Runs |
|---|---|---|
| Kill of a simulation process, 8,200 to 8,300 objects | 125, 123, 120 | 14, 17, 18 |
| Pause of the plaza's owner | 487, 497, 490 | 14, 17, 18 |
| Kill of the leader's process | 255, 210, 259 | 14, 17, 18 |
| Kill of a gateway's process | 193, 170, 252 | 14, 17, 18 |
| Power loss of the leader | 807, 854 | 15, 16 |
| Partition of a gateway | 533, 492 | 15, 16 |
| Pause of a simulation machine | 476, 513 | 15, 16 |
| Destroyed simulation machine | 527, 462 | 15, 16 |

The reclaimed node owned no object at its deadline. A silent loss of a gateway now meets the 750 ms
goal; a power loss of the leader still misses it.

### Findings

- **Steal on a gateway or the leader produces the tail.** In run 15 one gateway had 23 to 57% of steal
  for 20 s. The echo round trip from the same load machines in the same seconds, without the partition:

  | Steal on that gateway in that second | To that gateway, p50 / p99 ms | To the other gateway |
  |---|---|---|
  | Below 2% | 1.9 / 9.1 | 1.8 / 8.6 |
  | 2 to 10% | 2.4 / 10.0 | 1.9 / 12.7 |
  | 10 to 30% | 3.5 / 16.7 | 1.8 / 10.5 |
  | 30% and more | 9.1 / 115.7 | 1.9 / 9.0 |

  Each cell has over 700 samples. One simulation machine also had 16% in that run. In run 17 the
  leader had 23 to 34% for the last 3 s, and that term's `commit` p99 was 24 ms against 11 ms in the
  term before. This is observation: I could not switch steal on and off, and the first series has only
  10 s samples of it. Its commits were also older, so their share of the improvement is unknown.
- **The tunnels cost a few milliseconds, and are not saturated.** Each is one thread. It used a median
  of 0.24 to 0.42 core on a gateway, about as much as the gateway itself, 0.3 to 0.36 on the leader, and
  up to 0.49 on a load machine. With little steal the echo p99 between bots and a gateway was 5 to 9 ms
  with four load machines and 11 to 14 ms with two, at a median below 2.5 ms. The best runs are 10 to
  13 ms above one machine's 70 ms.
- **Machine sizes were not the cause.** I expected that a simulation node sharing its one core with the
  tunnel would delay steps. Run 18 has such nodes, and its `step` p99 is within the others' range.
- **TCP's smoothed round trip was misleading.** The first series read its 11 to 38 ms as frames that
  queue. It still has a p99 of about 40 ms, in runs whose echo p99 is below 9 ms. That equals Linux's
  delayed acknowledgement timeout (`ato:40`), which is the likely cause and delays no frame.
- **A probe does not predict steal.** Steal comes in episodes of seconds to minutes. A machine with
  0.02% in the probe had 14% two minutes later, and run 15's gateway had 0.00% in the probe and 0.24% in
  run 14. So selection can't guarantee a pass on shared hosts; use dedicated cores for gateways and replicas.
- **Generator lag** was 0.5 to 0.9 ms with four load machines, 1.1 ms with two, and 1.6 ms in run 14,
  where one of the four had 14% of steal.
- **No product defect showed.** One limit did: a client leaves a silent gateway but not a slow one, so a
  starved gateway degrades its clients' latency and views (P23 in run 15) while the other is healthy.
  I infer that from the round trips; the report has no latency per gateway.

## The per-machine script on real machines

`scenarios/rehearsal/run.js` ran `festival_steering` once at e30467e, on 11 machines as they came, in 147 s
with the check. The verdict was `fail`: purchases had an observer p99 of 105.8 ms, and moves 86.4. Every other
gate held, and the bots' lag p99 was 0.31 ms. Steal was 0.2 to 7.7%, and the timer lateness p99 1.4 to 2.6 ms on the
replicas and 5.8 to 8.1 ms on the gateways. `commit` took 7.2 ms at the median and 19.5 at p99.

The median time from a gateway to its clients came out as -7.3 ms: the clocks' offsets exceeded the times
that they were used to measure. The script now compares each server's clock with the coordinator's over
the shortest of 50 round trips. In one run of `idle_city` on three machines the error bound was 0.8 to 1.0 ms,
and those medians were 0.3 and 1.0 ms. That run's verdict was `fail`, because it had no observer sample.
