# Load generator

## Problem

A run is valid only if the bots send on time: generator lag p99 under 2 ms with 1,000 bots. Each bot
also decodes a frame per tick and checks the tick order of every update in it. The gateways send all
frames of a tick together, and an event loop delivers every ready message before it polls, so a
thread's sends wait for its whole share of that burst.

## First design: many threads

Measured on an idle 32-core EPYC VM at commit 791cf66, with 16 cores for the bots. The load was
`festival.toml` cut to 15 s, without faults, with the crowd spawned in the plaza. The two builds ran
alternately, three times each.

| Bots per thread | Threads | Lag p99, ms | CPU of the whole command, s | Observer p99, ms |
|---|---|---|---|---|
| 125 | 8 | 16.6, 13.9, 13.6 | 143, 126, 125 | 185, 130, 121 |
| **16** | 63 | 1.27, 1.05, 1.14 | 146, 139, 144 | 157, 138, 149 |

16 bots per thread were kept until 776c976. With more threads than cores the kernel interleaves one thread's sends
with another's burst. It costs about 15% more CPU at the median. The observer latency of that commit
misses its limit in both variants; its median is higher with more threads, within the spread of the
runs, and the cause of that difference was not examined.

Not measured: other thread counts, and machines with few cores. The bots of the festival used about
3 cores, so a machine that gives them fewer than about 4 will report the run as inconclusive.

On the same machine at a load average of 50 to 75, the lag p99 was 2 to 5 ms with 40 to 150 bots,
7 ms with 400 and 12 ms with 1,000. Pinning separates the bots from the servers, but not from other
programs.

A profile of 400 bots in one plaza under that load had 41% of the samples in the kernel, 18% in the
recorder's per-update tick check and 5% in the client's row decoder. Moves and view reactions then
had separate phases, so each bot woke 40 times per second for timers. They now share one phase. The
gain of that change alone was not measured.

Only reasoned about:
- One process that multiplexes many bots and sends between two frames. The loop writes after the
  poll, so the recorded send time would be earlier than the real one.
- Decoding frames on other threads. The client's view would need a lock.

## Second design: sends first, and the kernel's timestamps

Many threads only moved the wait into the kernel's run queue: with parallel gateways every thread gets
its frames at once. Most runs other than the plain festival ended `inconclusive`.

| Option | Objection |
|---|---|
| Sending threads and decoding threads | A send needs the client's state, so it would wait for a lock whose holder may be preempted. Not built. |
| Store the bytes and decode after the run | Bots choose targets from their views, and 5,000 receive 1 GB/s. Not built. |
| Decode only for the sampled bots | It drops the tick check of the others. Not built. |
| **One thread per core: due timers first, then one queued message** | The longest single decode bounds the lag. |

The thread reads its sockets every 0.5 ms and queues the messages with their `SO_TIMESTAMPNS` times. TCP
gives one timestamp per read, that of the last packet. A message that does not end its read therefore
counts the whole time since the previous read as stamp lag. Its p99 was 0 in every run on an idle machine.
A send is written at once, and its lag now ends after the system call. `generator_lag_p99_ms` is the sum
of both p99s. The recorded `send_time` stays before the write, since the checker needs a lower bound.

An idle 32-core EPYC VM, 16 s of load, 776c976 and 4cee226 alternately. The festival had no faults and its
crowd spawned in the plaza; the plaza's players used `wander`, which both commits have.

| Load | Generator | Lag p99, ms | Bots' cores | Observer p99, ms | Servers' cores |
|---|---|---|---|---|---|
| 1,000 bots on 4 cores | First | 8.38, 8.54, 7.33 | 1.93, 1.96, 1.74 | 68.9, 68.3, 67.3 | 2.03, 2.05, 1.93 |
| | **Second** | 0.27, 0.51, 0.38 | 1.30, 1.45, 1.36 | 60.0, 63.8, 62.6 | 1.86, 2.08, 2.00 |
| A plaza of 2,000 on 16 | First | 12.7, 13.2, 12.8 | 7.47, 7.43, 7.39 | 73.4, 73.9, 73.1 | 4.06, 4.05, 3.94 |
| | **Second** | 0.49, 0.24, 0.25 | 5.16, 4.99, 4.96 | 66.9, 66.3, 67.0 | 4.28, 4.10, 4.08 |

The observer p99 fell by 4 to 9 ms. That is the generator's former error, not a gain of the servers. In
the plaza the bots still use more CPU than the servers.

### Steps

One run of 16 s per cell, on that VM; `slow_machines` ran in full. The changes of one row were not
measured separately.

| Changes | `plaza_2000`: bots' cores, decode lag p99 | `plaza_5000`: lag p99, decode lag p99 | `slow_machines`: lag p99 |
|---|---|---|---|
| The scheduler, the tick check from the view's own table, prefetched records (9ac1ce1) | 6.05, 27.9 ms | 19.4 ms, 878 ms | 1.65 ms |
| Own record parser, details shared per thread, own cores per thread (d09b688) | 4.78, 8.3 ms | 2.35 ms, 183 ms | 0.28 ms |
| The same with huge pages (`MALLOC_CONF=thp:always`); rejected | 4.77, 13.4 ms | 7.59 ms, 143 ms | |

- **The first profile** of the plaza, on a busy machine, was cache misses: 22% in applying records, 10% in
  rows and 14% in the recorder's second table of every object. Unsampled bots now compare each tick with
  the previous one in the view, and use that table only for entries, removals and resets.
- **A wrong guess:** I expected a crowd's objects to have equal details, and cached 64 per client.
  Comparing details stayed the top entry, at 12%. They are equal between clients, not between objects.
- **Another:** I blamed TLB misses for the long tail of the profile. Huge pages gained nothing.
- **Overloaded gateways send records instead of rows**, and Protobuf's parser was then 18% of the samples.
- **A gateway switch resends the whole view,** and the overloaded `plaza_5000` had 3,000 switches in 16 s.
  The recorder now lets the other bots send after every 256 objects (82719aa). Three full runs then had a
  lag p99 of 2.004, 1.93 and 1.38 ms, so one missed the limit, and the decoding still fell behind
  ([starting-figures.md](starting-figures.md)). The client library does not yield inside a frame.

## Third design: light bots

Bots cost about as much CPU as the servers, so one machine could not generate 10,000 players.

| Option | Objection |
|---|---|
| Discard the bytes with `MSG_TRUNC` | TLS records must be decrypted, and results share the frames. Not built. |
| Skip every row | The own character's tick and sequences are rows, and the checker finds each bot's stalls from them. Not built. |
| Choose targets from a sampled neighbour's view | Most players outside a crowd have no sampled neighbour. Not built. |
| **A filter in the client's view table** | It keeps the own character, and the vehicles, shops, doors and containers, which seldom move. It reads only the headers of other rows. |

All bots of a light run choose players from published positions. A simulator test swaps the sampled and the light bots, and
gets the same log byte for byte. Two others find a stall of one light bot, and one container that the gateway omits.

The figures are from a busy machine (load average 25 to 85), with `wss://`, two shared cores for each side, 12 s of load and
alternating runs. Each row adds one change. The plaza had 400 bots and 3,000 NPCs, ran under `perf`, and saturated the servers.

| Change | Half a festival: bots' cores | Divided by the servers' | Plaza: bots' cores |
|---|---|---|---|
| None (6b70ab8d) | 0.92, 1.01, 1.05 | 0.70, 0.61, 0.67 | 1.76, 1.56, 1.78 |
| Light bots (aeb1e5c2) | 0.81, 1.01, 0.86 | 0.62, 0.68, 0.58 | 1.47, 1.38, 1.37 |
| Behaviors run only when due, not after each frame (2ba8b4dc) | 0.90, 0.84, 0.92 | 0.56, 0.56, 0.70 | 1.44, 1.26, 1.44 |
| One wake-up per 0.5 ms, not also one per move (0418a47d) | 0.78, 1.08, 0.79 | 0.51, 0.65, 0.49 | 1.47, 1.21, 1.42 |

Together they save about a fifth at the median, far from the factor of 3 to 6 of a prototype without TLS, behaviors or a recorder. Only
the light bots' gain in the plaza exceeds the spread of the runs. The last change delays a send by up to 0.5 ms, which every latency
includes. At equal seeds, full and light bots issued 1,574, 1,620, 1,618 and 1,574, 1,617, 1,614 transactions.

Before the last change, the profile of the half festival was flat: 42% in the kernel, of which 13 points were context switches and
unlocking, 13% in OpenSSL, and 36% in our code, with no function of ours above 2%. In the plaza the largest entries of our code are now
the sample's recording and decoding.

## Fourth design: 10,000 bots on one machine

The aim was 600 µs of CPU per player-second. **It was missed:** the result is 1,050 to 1,380 µs, against 1,400 to 1,540 before.
All figures are from a busy machine (load average 100 to 150), where compilers shared the bots' core and evicted its caches.
The load was `one_shard_10x` scaled to 300 players for 15 s, with `wss://`, one core for the bots and three for the servers.

The profile had no hot function. Accessors of one line, such as `Client::is_finished`, each took 0.5 to 2%: a thread visits a bot twice
per slot, and then followed dozens of pointers, one cache miss after another.

| Change | Share of the former profile's entries that it addresses |
|---|---|
| `Player` copies its character's state once per frame, so that a move doesn't read the view | 4% |
| Behaviors, the trade acceptor and the search for the movement phase run only when they are due | 3% |
| A move no longer polls the client, and the hot members of the bot and the client are adjacent and prefetched | 5% |
| The client keeps no Protobuf object between messages, whose cold blocks the next message freed | 2% |
| Light bots take shops, doors and vehicles from a shared index | Not measurable alone; it lets a decoder skip all but the own group |

The changes were timed only together, in alternating runs of 574249b6 and the new code:

| Seeds | Bots' cores before | After | Transactions before | After |
|---|---|---|---|---|
| 11, 12, 13 | 0.46, 0.46, 0.34 | 0.40, 0.36, 0.32 | 812, 820, 840 | 808, 815, 834 |
| 21, 22, 23, with the wait for handshakes | 0.42, 0.44, 0.46 | 0.32, 0.38, 0.41 | 810, 807, 830 | 803, 814, 825 |

A first single pair had suggested a third. Of what remains with 600 bots on one core, the kernel has 40% (26 points are `send`, which on
loopback includes the gateway's receive path), OpenSSL 19%, and our code 33%, about a quarter of it in `src/net`. A socket and TLS
alone therefore cost about 750 µs on that machine, which is above the aim.

| Rejected | Reason |
|---|---|
| Huge pages for the heap | 0.45 cores against 0.47, in one run each |
| Reading a socket only just before its bot's move | TCP has one timestamp per read, so the earlier of two frames would lose its arrival time. Not built. |
| A record layer of our own for TLS | The gateways don't have one either. Not built. |

Two obstacles appeared only at size:

- **Handshakes during the load.** With 600 bots on one core, the handshake thread took a quarter of that core for ten seconds after the
  last login, and the decode lag p99 was 735 ms. A light run now starts once the connections are stable; that lag was then 75 ms. Each is one run.
- **File descriptors.** The hard limit of a process was 20,000, so `nimbara bench` refused 10,000 bots. The shares of a rehearsal would
  change the workload, since they don't see each other's players. The harness now forks bot processes, with the positions and targets in
  shared memory. With two of them, all 10,000 bots logged in and played on four cores, at 2 Hz and without TLS; that run was overloaded.

## Fifth design: decoding the sample after the run

`plaza_5000` was invalid, because its bots decoded 435 ms late. The aim was half the CPU per player. **It was missed:** the gain is a fifth.

The load was 400 bots among 4,600 steering NPCs in that plaza, at 81 kB/s each, which is half of the real plaza's downlink. The bots had one
core of a busy machine for 12 s. In their profile the kernel had 33%, OpenSSL 15%, the recorder 13% and the view decoder 12%.

The second design had rejected storing the bytes, because bots chose targets from their views. Light bots no longer do. A sampled one now
decodes only its own group, like the others, stores its frames, and decodes them after the run with the client library's decoder. The sample
was also drawn without regard to the threads, so one thread could get far more than its share. The changes were timed only together.

| Three alternating runs | Before | After |
|---|---|---|
| CPU per player-second, µs | 1,016, 839, 964 | 692, 751, 781 |
| Decode lag p99, ms | 9.0, 7.8, 7.9 | 4.6, 7.5, 5.6 |
| Memory during the load, MiB | 256, 254, 255 | 138, 134, 131 |

Of what remains, the kernel has 45% and OpenSSL 15%: about 440 µs, which is nearly the aim by itself. `send` has 29 points, of which 18 are
the gateway's receive path on loopback. No function of ours has over 2.5%. In a light run the decode lag no longer includes a whole view.

## Keeping the workload honest

- **Reactions have their own timer.** A bot that accepted a trade inside its frame handler would
  always send just after a tick, and measure a whole tick of waiting. Reactions run at 20 Hz at the
  bot's own phase instead.
- **Arrival times have their own random stream.** Choices depend on the view and draw a varying
  count of numbers; with one stream, the schedule would depend on the system under test.
- **Shops are inspected 300 ms ahead.** A buy needs the shop's contents. Inspecting at the scheduled
  time would add a round trip to the latency, or hide it by moving the scheduled time.
- **Bots steer around doors.** A closed door stops a player, and clock rate is measured by
  displacement. By estimate, a runner at 6 m/s among the old town's 400 doors meets one every minute.
  Bots turn in 15° steps at constant speed, using the generated door positions.
- **Passengers send the vehicle's observed velocity**, so a remount follows a turn. In the overloaded
  festival run, with actions delayed by seconds, riders still lost their vehicles and teleported
  back 331 times. That is why remounting riders have a privileged token.
- **The observer sample is not drawn from the seed**, which the servers could know.

## A failure

Burst participants first repeated their inspection on every reaction until it was answered. Each
request discards the answer to the previous one, so an answer that took over 50 ms never arrived,
and a whole repetition of a race sent nothing. The test of burst outcomes passed at first and caught
this after unrelated timing changes. A request is now repeated only after 500 ms.

## Review of the arrival stamps

A model that wrote none of the generator read the stamping and scheduling code. Nothing here was measured.

- On loopback a stamp is never before the arrival. With real packet loss, a frame that waited for a
  retransmission can be stamped early by up to the time between two reads, normally 0.5 ms.
- A read takes at most 64 KiB. The rest is stamped up to one read late, and the lag omits that.
- A bot acknowledges a frame after decoding it, so a decoding backlog can throttle the gateways. It used
  to show as send lag. Only the five new scenarios limited `generator_decode_lag_p99_ms`; the twelve
  others that limit the lag now do too.
- Latencies no longer contain the bot's wake-up and decoding, and on loopback the gateways no longer pay
  for waking the bots. Latency and server CPU are therefore comparable only under the same generator.
