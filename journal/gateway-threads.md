# Gateway threads

[One mirror with workers](gateway-workers.md) has replaced this design.

## Problem

In 0.4.0 a gateway had one main thread, and workers that built the frames of each round (the last commit with
them is 574249b6). On separate machines, 500 clients kept a main thread 70% busy while the other cores had room:
it alone read the players, mirrored the feed and prepared each round. It also read nothing during a round, so inputs
were late before they reached a node. Seven single-threaded gateways served a plaza with a lower p99 than
four with workers (94, 83 and 159 ms against 323, 108 and 183), at equal CPU time.

So each thread must own its clients. Every thread then needs a mirror, which is only cheap if its clients are near each other.

## How a client reaches its thread

Only the last option was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| `SO_REUSEPORT`, or a round robin at the accept | The position is unknown then, so every thread mirrors the gateway's whole area. |
| Each thread is a gateway of the directory, with a URL path | It needs `--advertise`, and a TLS handshake for each move. The directory, the advice and three client libraries would have to learn which addresses fail together. The limits of an account would multiply. |
| One mirror that all threads read | Feed updates and rounds must alternate across all threads, so one thread without a CPU stalls the others. That is the fork-join again. |
| **The connection moves between threads, with its socket and TLS state** | Chosen. Clients and the directory see one gateway. |

A new session moves once the mirror has its character, which costs one more round trip to the log. A running session reuses the
gateway switch: the old thread keeps the positions that its frames have told the client, and makes of them the `activate` that the
client would have sent. So no state of the view or the mirror crosses threads, and the simulator's oracles for switches apply. The price
is a first frame for each move, and a few states in which a session stays, since only the client could restore them.

## How many threads

Starting one thread per CPU was rejected: each has its own probes, timers, links and feed, and 20 gateways on one machine would
have 640. Threads start by demand instead. The count of sessions alone does not suffice, because the machines above were busy with 500. CPU time alone is too slow
for a mass login. The CPU rule reads the thread's own CPU time, so a machine that is short of CPUs gets no more threads.

The first areas were exact quantiles of the sessions' keys. In a test with two crowds, one session of the first crowd then stayed with
the second, and the threads mirrored 36 cells instead of 24. A boundary now moves to the edge of a tile if that is near.

## Measurements

All runs had one gateway, the other servers and the bots on four CPUs of a busy machine, with `wss://`. The generator lagged
too much for valid latencies, where that was checked.

Three runs in which a second thread started had a view completeness of 0.995, 0.994 and 0.77, and a fourth had 0.99997. The guess was that
each move loses a step. So 300 bots played for 18 s, and a patch forced a split into three threads after 10 s:

| Run | Moves | View completeness | Longest stall, ms |
|---|---|---|---|
| Split | 152 | 1.00000 | 114 |
| No split | 0 | 0.99080 | 362 |
| Split | 152 | 0.99996 | 129 |

So moves lost nearly nothing there, and the machine alone can lose 1%. Moves between saturated threads were not measured apart from that noise.

The gateway's CPU µs per client and slot, with 400 bots and alternating runs at a load average above 100. The second row also has the layered
views, the packed feed and the changes in [transport.md](transport.md), which these runs don't separate.

| Version | User | Kernel | Sum |
|---|---|---|---|
| 574249b6, with two frame workers | 48.3, 51.9, 45.8 | 23.9, 32.6, 26.6 | 72.2, 84.5, 72.4 |
| One thread | 44.7, 43.8, 42.7 | 23.4, 24.2, 20.8 | 68.1, 67.9, 63.5 |

That misses the aim of 35 to 45 µs. A profile had 35% in the kernel, 17% in TLS with its prefetch, and 41% in the gateway's own code, where no
function exceeded 2.3%. That flat profile suggests cache misses in each session's many small allocations; the machine has no counters to confirm it.

## Inputs during a long round

A round returns to the event loop 3 ms and 0.3 ms before the step's deadline. Meanwhile only moves, actions and pings are handled; everything else is
queued, so the mirror and the sessions stay as the round needs them. Returning every 8 ms was not built: it would lengthen
every healthy round by its reads.

The test has rounds of 60 ms, and a move 8 ms before each step. Two wrong guesses showed there:

| Version | Result |
|---|---|
| Only rounds are suspended | Every seventh move missed its step. A lagging gateway sends a frame per 150 ms, so it also sends every client a heartbeat, which takes as long as a round. |
| The heartbeats are suspended too | Several still missed it. Work that began just after a read was due computed its next read from the present time. |
| **The next read is computed from the previous one** | None of 60 missed it. |

A thread above 90% of a CPU also starts no second round for a late step. That was chosen by reasoning and not measured. The duration of the latest round was
rejected as the criterion, because one preemption would then cost observers a step.

## Clients that flee to a full gateway

The simulator has 20 gateways at 80% of a CPU, with 400 clients. Every 2 s, a new quarter of the gateways loses up to 30% of its CPU.
These are the results of 20 s, with three seeds:

| Variant | Switches | Sessions per gateway at the end |
|---|---|---|
| A standby reports its measured delay | 148, 93, 112 | 4 to 27, 4 to 28, 2 to 31 |
| **Above 70% of a CPU and without a spare thread, it reports at least 101 ms, for 2 s** | 0, 0, 0 | 20 |
| The same, for 10 s | 0, 0, 0 | 20 |

A full gateway has a low delay until it gets one more client, so the measured delay attracted clients that it could not serve. The client
libraries already demand a fivefold gain above 100 ms, so they did not change. `is_lagging` would also have kept clients away, but it stops advice, which
balances full gateways and shrinks their mirrors. The answer to a failover's probe has the measured delay, since a client waits three times that long before it switches.
