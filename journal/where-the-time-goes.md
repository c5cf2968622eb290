# Where the time goes at full size

The main job is a player's input, from its send until a nearby player has the saved result. Every report has
[the tables](../docs/internals/scenarios.md#where-the-time-goes) from which this file is made.

## Release 0.6.0

82638e3d ran `one_shard_10x.toml` as a rehearsal, with TLS, `--sessions-per-thread=400` and no faults. For 30,000 players it was
scaled at equal density, with 3,000 in the plaza. The machines were shared cloud VMs, taken as they came, with a round trip of 2 ms and
an MTU of 60,000. Their network is tunnelled through their own cores, and their processors differ by up to 2 times. Each load machine
had 400 bots. These are all four runs, and **all fail**.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Players; shards; seed | 10,000; 1; 9101 | 10,000; 1; 9102 | 10,000; 4; 9103 | 30,000; 6; 9104 |
| Machines × vCPUs: replicas; gateways; nodes | 3×8; 12×8; 6×4 | The same | The same | 9×8; 36×8; 18×4 |
| Login p99, s | Over 15; the setup timed out | 16.8 | 22.5 | Spread over 90 s; not checked |
| Observer p99 of the worst class, ms | | 219 | 366 | Collapsed |
| View completeness; lowest clock rate | | 0.9952; 0.991 | 0.9820; 0.993 | |
| Longest stall, ms | | 1,488 | 1,514 | Outboxes waited 11 to 13 s |
| Gateway switches in 40 s | | 5,250 | 3,623 | |
| Cores: gateways; replicas; nodes | | 23.5; 3.0; 2.6 | 28.7; 5.8; 2.9 | 98; 12; 12 |
| Bots' lag p99, ms | | 6.4 | 3.0 | |

### The limit

The limit is a **p99 of about 61 ms, and a median of 36**. It is the sum of the wait for the tick (49.5 at the p99, 25 at the median), six
one-way hops and a replication round trip (8), one sync (0.5), stepping and applying the players (1), and 833 frames of 22 µs on a
gateway's 8 cores (2.3). Run 2 took **219 ms, or 3.6 times the limit**, and its moves' median was 97 ms.

| Phase, ms | Limit | Median | p99 |
|---|---|---|---|
| An action, from its client to its node | 3 | 16.8 | 56.3 |
| `step` | 1.5 | 6.0 | 17.9 |
| `commit` | 3 | 11.1 | 202 |
| `frame_wait`, which overlaps `commit` | 0 | 11.1 | 25.3 |
| `frame_round` | 2.3 | 7.2 | 31.4 |
| A frame, from its gateway to its client | 1 | 5.2 | 27.0 |

That release counted the four server stages from the leader's election, so their p99 includes the logins.

| Milliseconds after the slot's start, in the median slot | Half of the gateways | 90% | The last |
|---|---|---|---|
| First message to a client | 22 | 28 | 32 |
| Last message | 59 | 65 or more | 65 or more |

These come from sampled messages, which include heartbeats. One slot's sends ran into the next one's, so they don't show the tail.

| Role | vCPUs | Computing | In the kernel | Tunnel and other | Stolen | Idle | Also |
|---|---|---|---|---|---|---|---|
| Gateways | 96 | 18% | 6% | 20% | 3% | 53% | Busiest threads 0.39 to 0.70; 31,000 packets/s each, for 16,700 frames |
| Leader | 8 | 16% | 6% | 17% | 4% | 57% | Apply 0.74, feed 0.47, relay 0.27; 22,700 packets/s; disk 11% busy |
| Followers | 16 | 6% | 2% | 2% | 0 | 90% | Apply 0.38 and 0.46 |
| Nodes | 24 | 10% | 1% | 6% | 2% | 81% | Busiest 0.36 |

**The machines mostly waited, for a chain of single threads.** Every batch passes an apply thread that was 74% busy. The leader sent
about 20 packets per peer and slot, to about 40 gateway threads and 12 nodes, and logged 130 entries per slot for 40 partitions. A follower
spent 20 ms per slot, although only 0.2% of the steps change a velocity. **The last gateways were last because they had more work:** the
three of the plaza sent 50 to 81 MB/s, and the others 8 to 34. Steal was at most 7%. Of the 5,250 switches, 2,700 were between threads.

The logins stalled for 10 s, with the leader's apply thread at 100% and the followers nearly idle.

### What broke at 30,000

| Apply threads, share of a core | During the logins | From their last third | Under input |
|---|---|---|---|
| Leader of shard 0 | 0.55 to 0.65 | 0.7 to 0.96 | 0.92 |
| The other five leaders | 0.35 to 0.45 | 0.45 to 0.50 | 0.85 to 0.92 |
| Followers | 0.2 to 0.3 | 0.1 to 0.25 | 0.1 to 0.2 |

Shard 0 saturated before any input, and the others followed within seconds of the first actions. The followers' load fell, so the leaders
were busy with repeated requests and not with the log. The rehearsal did not scale either: it sent 269 MB to each of 138 machines, and
ended without a check after it had collected 15 GB.

## How the tables are measured

| Option | Result |
|---|---|
| The leader's histograms in `nimbara status`, as before | They start at the election, so a mass login sets their p99, and a new leader loses them. They have no slot, and so no tail. |
| A script on each machine that reads `/proc` and infers slots from sampled messages | It gave the tables above. It needs Python, can't separate two slots whose sends overlap, and has no message types. |
| **Each server writes its stages, with their slots, and its own counters to its timing file** | Chosen. The same code serves one machine and a rehearsal, a killed process keeps its figures, and packets are per process, from `TCP_INFO`. |

A stall's cause is the stage of any server that overlaps it most. The files don't name a player's gateway and node, so that can be a coincidence.

## Is release 0.6.0 slower than 41d40fe2?

**Question.** 41d40fe2 had 120 to 159 ms on 19 cores, and 0.6.0 had 219 ms on 29, but on other machines. Is that a regression? One machine
can't carry 10,000 players and their bots, so both run on the same separate machines, in that order, with seeds 9201 and 9202.

**No for the latency, as far as one run each can show; yes for the logins.** The load lasted 40 s, on 3×8, 12×8 and 6×4 vCPUs, with 25 load
machines. 0.6.0's servers were those of f9ab50df, which adds only the timing lines. Both runs fail, and lost no transaction.

| | 41d40fe2 | 0.6.0 |
|---|---|---|
| Observer p99 of the worst class; the moves' median, ms | 257; 71 | 139; 75 |
| Login p99, s | 4.9 | 10.4 |
| View completeness; lowest clock rate | 0.9958; 0.992 | 0.9955; 0.993 |
| Longest stall, ms | 1,766 | 410 |
| Gateway switches during the load | 3,541 | 6,178 |
| Servers' cores | Not measured | 21.8 |
| Bots' lag p99, ms | 16.4 | 3.0 |

So each commit has had both about 130 ms and over 200, and the machines decide which. The older one's bots lagged more here. 0.6.0's run
is **2.3 times the limit**, and is the reference for the changes below:

| Phase, ms | Limit | Median | p99 |
|---|---|---|---|
| An action, from its client to its node | 3 | 12.9 | 45.1 |
| `step`, of which the node's own part is `node_step` | 1.5 | 4.3; 1.9 | 15.1; 8.3 |
| `commit`, of which the disk takes `disk_write` | 3 | 7.7; 0.3 | 20.3; 1.9 |
| `frame_wait` | 0 | 10.1 | 21.2 |
| `frame_round` | 2.3 | 5.5 | 32.5 |
| A frame, from its gateway to its client | 1 | 4.4 | 18.6 |

| Finished, ms after the slot's start: median slot; p99 | Half | 90% | The last |
|---|---|---|---|
| Nodes | 2.9; 4.8 | 5.5; 11.2 | 6.3; 21.9 |
| The leader | | | 18.8; 37.4 |
| Gateways | 32.0; 47.4 | 45.2; 72.5 | 58.3; 120 |

| Role | vCPUs | Cores: user; kernel; waiting for a CPU | Disk | Idle; stolen | Busiest thread | Packets sent per second |
|---|---|---|---|---|---|---|
| Gateways | 96 | 12.4; 4.7; 5.3 | | 51%; 12% | 0.51 | 314,000 |
| Leader | 8 | 0.94; 0.41; 0.18 | 16% | 61%; 4% | Apply 0.56, feed 0.35, relay 0.20 | 23,300 |
| Followers | 16 | 0.78; 0.32; 0.01 | 15% | 87%; 3% | 0.41 | 1,500 |
| Nodes | 24 | 1.9; 0.35; 0.09 | | 77%; 8% | 0.30 | 6,100 |

The leader sent the gateways 28,100 feed updates per second, and got 9,700 input messages, 1,700 probes and subscriptions, 2,700 records and 920
target requests. **The gateways are the tail:** the last one finishes 26 ms after the median one. Two of the plaza's, with 73 and 83 MB/s, were last
in 38% of the slots, and two with 22 and 28% steal in 37%. Before them, the leader needs 12 ms after the last node's step, nearly all of it in apply, whose
profile is flat: no function has over 4% of that thread.

## Requests sent once, and one mirror per gateway

**Question.** What do the changes to the leader and its requests (07e202c4), and then one mirror per gateway (17826b29), gain at 10,000 players, and
what limits the city next? The series is 07e202c4 on one shard, and 17826b29 on one and on four, with seeds 9203 to 9205, on new machines of the same sizes.

**Both were slower than 0.6.0 on these machines, apart from the logins.** After the second run, the run on four shards was replaced by 0.6.0 as a control, and 91a09e57
followed with four workers instead of the default of eight. All four runs fail, and none lost a transaction. These machines had more steal than the first ones, and it varied, above all on the leader.

| In the order of the runs | 07e202c4 | 17826b29, 8 workers | 0.6.0 | 91a09e57, 4 workers |
|---|---|---|---|---|
| Seed | 9203 | 9204 | 9205 | 9206 |
| Steal: leader; gateways | 15%; 18% | 22%; 19% | 3%; 21% | 16%; 15% |
| Observer p99 of the worst class; the moves' median, ms | 411; 122 | 552; 123 | 165; 93 | 415; 104 |
| Login p99, s | 6.6 | 10.4 | 8.9 | **3.3** |
| View completeness; lowest clock rate | 0.958; 0.977 | 0.938; 0.983 | 0.9957; 0.992 | 0.983; 0.993 |
| Longest stall, ms; switches during the load | 867; 3,406 | 1,723; 1,780 | 631; 3,372 | 1,793; 3,674 |
| Bots' lag p99, ms | 21.7 | 15.4 | 7.5 | 3.9 |
| `commit`: median; p99, ms | 28; 62 | 21; 100 | 10; 23 | 15; 39 |
| `frame_wait`: median; p99, ms | 11; 46 | 20; 180 | 12; 26 | 18; 70 |
| An action to its node: median; p99, ms | 22; 70 | 27; 245 | 18; 55 | 20; 169 |
| The leader has finished the median slot, ms | 52 | 39 | 22 | 30 |
| Half, 90% and all gateways have, ms | 67, 98, 117 | 66, 106, 132 | 42, 61, 72 | 51, 78, 94 |
| Gateways' cores: user; kernel; waiting for a CPU | 18.4; 6.4; 6.5 | 22.7; 6.9; 18.5 | 15.5; 5.5; 7.4 | 19.8; 5.1; 4.5 |
| Their busiest thread; idle share | 0.80; 38% | 0.76; 34% | 0.65; 40% | 0.89; 42% |
| Their packets per second | 426,000 | 414,000 | 338,000 | 356,000 |
| The leader's apply thread; packets per second | 0.70; 20,100 | 0.71; 11,200 | 0.68; 23,400 | 0.71; 12,500 |

One mirror halves the leader's packets, but **its thread became the limit**. A gateway of dispersed players mirrors tens of thousands of moving NPCs, which 0.6.0 had divided among three or four
threads. That thread took 0.55 to 0.89 core: 21% of it in `TileTable::record_steps`, 12% in `locate_rows`, and 24% in copies for the published versions. Inputs pass it too, so they waited.
Eight workers on eight vCPUs also waited for each other and for the tunnel. Late commits cause rounds for late steps, which probably explains the first run's 26% more packets.

## A cheaper mirror thread

**Question.** Is the city as fast as 0.6.0 again after 67617d87 and f3138c99, which shorten the mirror thread's work and default to one worker per two CPUs? The series is
82f2972a, 0.6.0 and 82f2972a on one shard, and then 82f2972a on four, with seeds 9207 to 9210, on new machines of the same sizes.

**No.** It is close on calm machines, and only the logins, the switches and the leader's packets are better. The load lasted 60 s. All four runs fail, and none lost a transaction.

| In the order of the runs | 82f2972a | 0.6.0 | 82f2972a | 82f2972a, 4 shards |
|---|---|---|---|---|
| Seed; the leader's machine | 9207; 0 | 9208; 2 | 9209; 0 | 9210; 0, for all four |
| Steal: leader; gateways | 3%; 6% | 3%; 7% | 5%; 10% | 4%; 12% |
| Observer p99 of the worst class, ms; times the limit | 143; 2.3 | 128; 2.1 | 182; 3.0 | 383; 6.3 |
| The moves' median, ms | 75 | 72 | 89 | 77 |
| Login p99, s | **3.4** | 7.4 | **2.4** | **3.6** |
| View completeness; lowest clock rate | 0.9959; 0.993 | 0.9950; 0.995 | 0.9970; 0.994 | 0.982; 0.971 |
| Longest stall, ms | 2,267 | 512 | 541 | 802 |
| Switches per 100 players and minute | 26 | 61 | 18 | 21 |
| Bots' lag p99, ms | 3.0 | 1.7 | 8.3 | 5.1 |
| An action to its node: median; p99, ms | 12; 41 | 13; 38 | 15; 57 | 13; 81 |
| `step` | 3.5; 14 | 3.6; 10 | 4.0; 13 | 3.8; 16 |
| `commit` | 8.9; 22 | 7.3; 18 | 11; 28 | 5.3; 23 |
| `frame_wait` | 13; 30 | 8.4; 18 | 15; 35 | 13; 66 |
| `frame_round` | 6.5; 21 | 6.1; 30 | 7.7; 26 | 9.5; 35 |
| A frame to its client | 4.3; 19 | 4.1; 14 | 5.3; 28 | 4.7; 27 |
| Half, 90% and all nodes have finished the median slot, ms | 2.6, 3.8, 4.4 | 2.0, 3.7, 4.3 | 2.4, 3.5, 4.0 | 2.5, 4.2, 5.2 |
| The last leader has | 19 | 15 | 23 | 17 |
| Half, 90% and all gateways have | 31, 44, 52 | 28, 40, 50 | 39, 56, 66 | 36, 69, 90 |
| Gateways' cores: user; kernel; waiting for a CPU | 14.3; 3.8; 2.7 | 12.5; 4.5; 3.7 | 16.6; 4.6; 3.6 | 19.9; 5.0; 5.3 |
| Their busiest thread; idle share | 0.66; 55% | 0.60; 55% | 0.75; 48% | 0.79; 43% |
| Leaders' cores; busiest apply thread; disk | 1.4; 0.66; 17% | 1.2; 0.52; 15% | 1.5; 0.71; 18% | 2.4; 0.43; 15% |
| Leaders' packets per second | 13,800 | 21,500 | 13,900 | 26,400 |
| Cores of the followers; of the nodes | 1.1; 2.5 | 1.1; 2.5 | 1.0; 2.4 | 1.8; 2.6 |
| From the start to the verdict, s | 242 | 372 | 256 | 179 |

The new runs' p99 includes the bound of the clock error, and 0.6.0's does not. In the first run, the stall of 2.3 s and the listed absences from views, of 51, hit clients of one load machine,
so that machine or its link is the probable cause.

### What stands in the way

- **The machines wait for two serial threads.** After the last node's step, the leader's apply thread needs 15 to 19 ms, and a gateway's mirror thread applies the same rows again before its first frame.
  Both have flat profiles of cache misses, for rows of which 99.8% keep their velocity. With four shards `commit` halves, and the p99 is still worse, so the gateways come first.
- **The last gateways have more work or a slower machine.** In the third run, two with 30% steal were last in 65% of the slots, and two of the plaza's, with 67 and 99 MB/s, in 23%.
  A slow gateway sheds its clients, yet its mirror thread stays at 0.4 to 0.6 core, and its neighbours' are the busiest.
- **The guess that late steps explain the missed updates was wrong.** The remedies hold 0.9994 under stops of 80 ms, but here 0.3 to 0.4% are still missed. In both runs on one shard,
  650,000 to 700,000 misses are of the mid tier, and of objects with two steps within half a slot; the near tier has only 12,000 to 15,000 such misses. That count did not follow the steal.
  The NPCs' early step may be involved, but that was not traced.
- **The new leader may cost more than 0.6.0's:** 0.66 to 0.71 core against 0.52. It ran on another machine, and in the previous series both took 0.7.
- **No lagging run would count.** Each had only 70 to 74% of the reference's door toggles, and 89 to 95% of its releases. The reference is from the simulator.

## The festival after these changes

8e465851 alternated with 0.6.0 on an idle machine with 32 vCPUs, with seeds 9501 to 9503. The steady p99 of the worst class was
**151**, 67 and 96 ms, against 69, 70 and 70, so one run failed. The servers took 24% more CPU and 43% more memory, and a killed gateway stalled its players for 183 to 212 ms instead of 265 to 343.

Those runs did not print their classes. A fourth run repeated the failed seed, 9501, and passed with 60 to 65 ms in every class, so **the tail is intermittent, and was not traced.** Three classes have only 200
to 500 samples, so a few late actions decide their p99. The holds of 25 ms and the fallback of 250 ms for [requests that are sent once](send-once.md) are the first suspects.

| The fourth run, ms after the slot's start: median slot; p99 | Half | The last |
|---|---|---|
| Nodes | 0.6; 1.0 | 1.4; 2.7 |
| The leader | | 3.9; 6.3 |
| Gateways | 16.2; 22.6 | 18.7; 25.5 |

The limit there is 52 ms. The workers took 1.5 cores and the mirror threads 0.3. The gateways also spent 0.7 core waiting for a CPU although 83% of their CPUs' time was idle, and a worker's round began after a median
of 3.4 ms, and 10.5 at the p99. So workers that wake together probably share a CPU, which would explain why seven of them don't shorten the slot much.

## Steps that cost by their changes

**Question.** The replicas (86d72fcb) and the gateways (a77bd7c6) no longer visit a row that keeps its velocity, and a node saves its transactions before a catch-up step (a194c845). Do 10,000
players pass now, and what limits them next? The series is 474e1142 on one shard and on four, with seeds 9601 and 9602, on new machines of the same sizes.

**No.** The structural misses are gone and the mirror thread is no longer the limit, but the clients' own rule switched them back and forth between slow machines. The table of the next section has both runs.

## One placement controller

**Question.** Do 10,000 players pass once one controller places the clients, and takes them off machines with stolen CPU time? The series is 9b91e50e on one shard and on four, with seeds 9603 and 9604,
on new machines of the same sizes.

**No.** One shard now meets the completeness, and its moves have a p99 of 130 ms. But a small class has 368 ms, and the clock rate fails in every run. All four runs fail, none lost a
transaction, and the bots lagged in each. The two commits ran on different machines, and no control ran beside them, so the table shows causes better than gains.

| In the order of the runs | 474e1142 | 474e1142, 4 shards | 9b91e50e | 9b91e50e, 4 shards |
|---|---|---|---|---|
| Steal: leaders; gateways; the worst gateway | 8%; 8%; 38% | 7%; 16%; 63% | 4%; 5%; 14% | 8%; 7%; 15% |
| Observer p99 of the worst class, ms; times the limit of 61 | 234; 3.8 | 312; 5.1 | 368; 6.0 | 277; 4.5 |
| The moves' median; p99, ms | 80; 194 | 81; 312 | 69; 130 | 71; 202 |
| Login p99, s | 3.1 | 7.5 | 4.1 | 2.1 |
| View completeness; lowest clock rate | 0.9988; 0.985 | 0.9895; 0.988 | 0.9998; 0.976 | 0.9981; 0.979 |
| Longest stall, ms | 691 | 2,670 | 1,739 | 1,449 |
| Switches per 100 players and minute | 67 | 56 | 38 | 74 |
| Bots' lag p99, ms | 5.2 | 16 | 4.3 | 5.5 |
| An action to its node: median; p99, ms | 16; 66 | 17; 108 | 13; 56 | 13; 82 |
| `step` | 4.3; 24 | 3.6; 15 | 3.5; 13 | 3.4; 14 |
| `commit` | 7.6; 25 | 4.6; 12 | 7.3; 16 | 4.5; 12 |
| `frame_wait` | 11; 32 | 13; 69 | 9.6; 25 | 8.7; 29 |
| `frame_round` | 8.1; 27 | 12; 40 | 13; 34 | 13; 35 |
| A frame to its client | 4.4; 28 | 5.5; 60 | 6.5; 33 | 7.6; 35 |
| Half, 90% and all nodes have finished the median slot, ms | 2.6, 4.6, 5.9 | 2.7, 5.6, 7.4 | 2.4, 3.8, 4.5 | 2.5, 3.9, 5.0 |
| The last leader has | 18 | 15 | 15 | 14 |
| Half, 90% and all gateways have | 33, 46, 55 | 38, 62, 87 | 36, 49, 55 | 35, 49, 56 |
| Gateways' cores: user; kernel; waiting for a CPU | 16.5; 4.3; 2.9 | 20.7; 5.3; 5.5 | 15.0; 4.2; 3.3 | 18.0; 5.0; 4.4 |
| Their busiest mirror thread; worker; idle share | 0.45; 0.51; 52% | 0.62; 0.63; 40% | 0.38; 0.52; 58% | 0.48; 0.56; 50% |
| Their packets; retransmissions per second | 341,000; 66 | 352,000; 192 | 295,000; 126 | 330,000; 160 |
| Leaders' cores; busiest apply thread; disk | 1.8; 0.50; 16% | 2.6; 0.43; 19% | 1.3; 0.58; 17% | 2.9; 0.39; 18% |
| Cores of the followers; of the nodes | 0.5; 2.3 | 1.9; 2.4 | 1.0; 2.4 | 1.2; 2.6 |

In the first run the leadership moved, so two replicas count as leaders.

### What stands in the way

- **A frame costs a worker 80 to 100 µs, against a floor of 22.** Four workers then need 13 ms for the median round, and 20 ms on the gateways that took over the clients of evacuated ones. Those were
  last in most slots. The gateways' machines were half idle, so more workers per machine are untried at this cost per frame.
- **The network drops packets of those bursts.** During the third run and the start of the fourth, the virtual interfaces of three gateways each dropped 4,500 to 6,100 outgoing packets, and those of two load machines
  2,300 to 3,000. A lost packet at the end of a write waits for a retransmission timer. That fits the stalls of 0.6 to 1.7 s that no server's stage covers, but no stall was matched with a drop.
- **A class of 600 to 3,000 samples takes its p99 from one such stall.** In the third run, the crowd's classes had 116 to 125 ms.
- **The clock rate fails after a node's stall of 55 to 150 ms.** [In the simulator](time-dilation.md), a step that is over 50 ms late at the end of an interval suffices, although none is lost. The checker stays as it is,
  because a player does see that delay. So passing needs partitions to leave the nodes whose CPU time is stolen, as clients leave such gateways.
- **Steal follows the load.** A gateway with over 30% had under 1% once it was empty, and its clients raised the steal of the others. The controller has since shed such a gateway in steps, which no run has tested.
- **No lagging run would count yet.** The guess that lag costs the door toggles was wrong: the reference omitted the NPCs, which moved every door, and another seed has 37% fewer toggles in the simulator too.
  With `world_seed`, the last two runs have 93% of the reference's toggles and 91 to 92% of its releases, and 115 to 117% of its purchases. The simulator's bots share exact positions, and a rehearsal's exchange them ten times
  per second, so the reference probably has to be a rehearsal without lag.

### On one machine

These runs are of `views/late_steps.toml` without its faults, a short festival, on an idle machine with 32 vCPUs. The first two columns alternated, and the third ran after each run of the second.

| | bd5bae22 | 23f87d08 | The same, with two CPUs reserved for each worker |
|---|---|---|---|
| Observer p99, ms | 63, 64, 65 | 64, 64, 95 | 65, 64, 65 |
| Gateways' µs per player-second | 1,711, 1,729, 1,783 | 1,662, 1,630, 1,793 | 1,596, 1,668, 1,770 |
| Cores of the workers; the mirror threads; waiting for a CPU | 1.4; 0.32; 0.7 | 1.4; 0.21; 0.65 | 1.45; 0.22; 0.85 |

So the guess that the workers share a CPU was wrong. An untested one is that 20,000 wake-ups per second, one for each input, each wait for an idle vCPU.
With 0df01238 and 3, 4 and 7 workers per gateway, two runs each had a p99 of 63 and 63, 66 and 63, and 61 and 61 ms. All servers took 2,253 and 2,223, 2,824 and 2,246, and 2,522 and 2,624 µs per player-second.

The whole festival at 48910f0a had a steady p99 of 67, 70 and 65 ms, against 70, 70 and 68 for 0.6.0, and still took 19% more CPU; [the manual](../docs/performance.md#the-festival) has the table.
Its moves had 63 ms in both releases. The intermittent tail appeared in none of those three runs, and once in the twelve short ones after bd5bae22, together with one `frame_wait` of 36 ms.
