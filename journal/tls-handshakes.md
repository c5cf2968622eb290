# TLS handshakes of players

## Problem

When the benchmark's bots changed to `wss://` (dc81099a), the festival became invalid on an idle 32-core
machine. Three alternating runs, seeds 9101 to 9103:

| | ab4cb45, `ws://` | dc81099a, `wss://` |
|---|---|---|
| Generator lag p99, ms (limit 2) | 0.17, 0.17, 0.18 | 8.5, 13.4, 9.8 |
| Decode lag p99, ms | 2.7, 2.6, 3.1 | 44, 60, 57 |
| Login p99, ms | 396, 492, 463 | 3,191, 3,356, 3,735 |
| Steady observer p99, ms | 58.7, 62.9, 95.1 | 105, 1,317, 355 |
| Steady stall, ms | 111, 125, 132 | 258, 1,942, 929 |
| View completeness | 0.99999 | 0.99999, 0.977, 0.991 |
| Servers' cores | 1.85, 1.87, 2.01 | 2.33, 2.41, 2.54 |
| Generator's cores | 1.66, 1.65, 1.76 | 2.11, 2.20, 2.29 |

## Cause

On four shared cores, 1,000 bots had not all logged in after 60 s. `perf` had 46% of all samples in
`libcrypto`, on the two gateways' and the two bot threads' event loops. A client dials again after 2 s without
an answer, so an overload makes more handshakes.

The first guess was OpenSSL 3.0's locks, but no lock was among the top entries. They were generic big-number
arithmetic: the machine's OpenSSL configuration lists P-384 first. `openssl speed` gave 879 key agreements per
second for P-384, 15,674 for P-256 and 21,531 for X25519. The client's first group decides, so any client can
make a gateway pay that price, and a cheap group alone is no fix for the gateway.

## Options

| Option | Result |
|---|---|
| **Threads compute the steps of a handshake; the loop keeps the socket** | Chosen for bots (25088efa) and gateways (6b70ab8d). |
| **Bots offer X25519 first** | Chosen, so that the load does not depend on the machine. Gateways, peer links and the client libraries keep the system's list, which may be an operator's policy. |
| **Begun handshakes first, then the newest connection** | Chosen by reasoning, and not measured alone: in an overload, the oldest client is about to time out. The queue has at most one step for each open connection, so the limit of connections and the timeout of 5 s bound it. |
| A nice value of 12 instead of 5 | No difference, below. |
| `SCHED_IDLE` | Not built. A saturated gateway would admit nobody, and the loop could wait for a lock that the thread holds. |
| Session resumption | Not built. With forward secrecy it still needs the key agreement, and a restarted gateway has lost its ticket key. |

## Measurements

All are from a busy machine (load average 20 to 57), with two shared cores for the servers and two for the bots,
and alternating runs. Even `ws://` missed the limit of the generator's lag there in two runs of three.

The gateway's change alone: 150 bots played on one gateway for 12 s, while another program opened three bursts of 300
connections with P-384. Each burst completed in 1.1 to 2.0 s in every variant.

| Handshakes | Observer p99, ms | Longest stall, ms | View completeness |
|---|---|---|---|
| On the loop | 1,232, 1,206, 1,290 | 1,248, 1,230, 1,307 | 0.79, 0.84, 0.75 |
| **On a thread, nice 5** | 68, 78, 63 | 113, 89, 93 | 1.000 |
| On a thread, nice 12 | 65, 104, 68 | 104, 123, 82 | 1.000 |

Half a festival, 500 bots for 20 s, with a gateway killed at 3 s and restarted at 8 s:

| Variant | Generator lag p99, ms | Login p99, ms | Steady observer p99, ms |
|---|---|---|---|
| `ws://` | 4.3, 0.2, 5.6 | 484, 380, 444 | 206, 89, 118 |
| P-384, on the loops | 705, 984, 634 | 5,554, 3,530, 3,482 | 1,422, 1,262, 1,334 |
| P-384, threads on both sides | 9.2, 7.6, 5.7 | 10,485, 6,191, 4,359 | 661, 594, 427 |
| X25519, threads for the bots | 1.4, 5.7, 3.7 | 1,519, 1,242, 2,065 | 109, 159, 276 |
| **X25519, threads on both sides** | 4.1, 6.5, 7.5 | 1,308, 2,052, 2,119 | 197, 458, 412 |

With P-384 the servers used 1.8 to 1.9 of their two cores. Threads then make logins slower, and established players
still suffer, since a handshake thread takes a quarter of a contended core. The last row's observer p99 is worse
than that of the row before it in all three runs. Other programs shared these cores, and whether they or the gateway's
threads caused that was not examined.

The whole festival on 32 cores, alternating, with seeds 9111 to 9113. The host was busy: both runs of the second seed
are invalid, because the generator lagged by over 2 ms.

| | 25088efa, threads for the bots | 6b70ab8d, threads on both sides |
|---|---|---|
| Verdict | pass, fail, pass | pass, inconclusive, pass |
| Wait of the vCPUs for the host, s | 19, 428, 35 | 5, 114, 34 |
| Generator lag p99, ms | 0.41, 10.6, 0.55 | 0.28, 2.23, 0.66 |
| Login p99, ms | 1,104, 983, 1,164 | 571, 916, 856 |
| Steady observer p99, ms | 65.5, 613, 79.5 | 61.8, 78.9, 69.4 |
| Observer p99 over all samples, ms | 65.5, 659, 88.6 | 65.0, 116, 78.6 |
| Servers' cores | 2.41, 3.03, 3.21 | 2.33, 3.25, 2.96 |

Only the ranges of the login p99 are disjoint. Runs of dc81099a are invalid, so a comparison with 0.4.0 under TLS
needs 25088efa's change to the generator as well.

## A flood on one CPU

A gateway with 40 moving players was pinned to one CPU, on a busy machine. Two programs kept 300 handshakes with P-384 in
flight, which raised its use of that CPU from 6% to between 80 and 98%. Three alternating runs of 8 s:

| | Median wait for an action's result, ms | p99, ms |
|---|---|---|
| Without the flood | 29, 29, 29 | 67, 42, 43 |
| With it | 30, 29, 29 | 64, 44, 56 |

So a flood alone slows no player. A loop that itself needs over three quarters of its CPU was not tried, and still loses
up to a quarter. A lower priority for the handshakes would keep such a gateway from admitting players.
`HandshakePoolTest.KnownDefectHandshakesTakeCpuTimeFromASaturatedLoop` shows that loss. It stays open: on a CPU without spare time, every handshake
takes its time from the loop, and a gateway can't tell a flood from the clients of a failed neighbour before the handshake. Pacing the threads to 6% of a
saturated CPU was only reasoned about. It would admit about 50 handshakes with P-384 per second, so those clients would wait far over 5 s.

**Failed attempt: a lower priority.** A running gateway with two handshake threads was pinned to one CPU, beside a spinning process that stood in for a saturated loop. A client opened 300 connections at once,
twice for each row.

| Nice value | The handshakes' share of the CPU | X25519 | P-384 |
|---|---|---|---|
| 5, as today | 35 to 39% | 0.5 and 0.6 s | 3.6 and 3.9 s |
| 14 | 8% | 2.4 and 3.0 s | 70 and 67 completed before the timeout of 5 s |

So the lower priority turns a slowdown of established players into refused logins, and it was not kept. A share that grows with the handshakes that end in a login
could separate the two cases, but was not built.
