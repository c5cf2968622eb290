# Transport

## Problem

The roles are sans-I/O, so one layer has to supply sockets, timers and threads. It must serve a
gateway with 20,000 small receives and 20,000 sends of 3 kB per second, a leader that replicates
tens of MB/s over TLS, and a load generator with hundreds of clients per thread. A process that
resumes from a pause must see the data that arrived meanwhile before it judges any timeout.

All figures come from a 32-core EPYC VM that compilers oversubscribed (load average 25 to 90). Later
runs had 16 CPUs of their own, but the cost of one binary still varied by 15%. Variants ran
alternately, and every run is listed. An idle machine was not available.

Later changes are in [player-reads.md](player-reads.md) and [peer-writes.md](peer-writes.md).

## The event loop

**When to poll.** Three ways to end a group of events were considered; the first two were only
reasoned about.

| Option | Objection |
|---|---|
| Run handlers until none is ready | One flooding connection postpones the poll forever. |
| Stop after a time budget | A pause inside the group uses up the budget, which is the case that matters. |
| Stop after a number of rounds (chosen) | A backlog of many messages on one connection can span several polls. |

A round is every queued handler plus one `epoll_wait`, which returns at most 128 sockets in Asio. The
limit is 4 + connections / 128, so each ready socket is read at least once. A test with 300 ready
sockets and an overdue poll checks it.

**TLS on memory buffers.** `asio::ssl::stream` moves one 16 KiB record per system call, so peer links
drive OpenSSL directly: queued messages are coalesced into 256 KiB writes, and reads take 128 KiB.
The Asio stream was not built for comparison. The receive buffer grows with the bytes that arrive,
never with the length prefix.

**A postponed timer is not set again.** It fires early and is then set for the current deadline,
which avoids a `timerfd_settime` for each poll that only extends a timeout.

## Player links

The first version used Beast's stream on Asio's reactor (the parent of commit e9c9a44). A gateway
then spent a third of its time in the kernel and Beast, and a round of frames took tens of
milliseconds. Three properties stood in the way:

- The stream's operations complete on the loop's thread, so workers can't send.
- Asio's reactor is edge-triggered and tries a read before it waits. `strace -c` counted 2.6 reads
  per message; there are now 1.05, handshakes included.
- A socket that Asio holds wakes the thread for every input, even if no operation waits for it.

Beast now performs only the handshake. The socket then moves to a level-triggered epoll instance
(`SocketPoller`), and `websocket_frames.cpp` frames the data; the tests use Beast as the peer in both
roles. A gateway reads that instance once per millisecond while inputs keep arriving, and
`run_parallel` tasks call `send(2)` themselves. `TCP_NOTSENT_LOWAT` is 64 KiB, because the kernel
would otherwise hide megabytes of a slow client's stale frames from the gateway's queue limit
(reasoned, not measured).

Only reasoned about: wslay, which copies and allocates per message; Beast's synchronous calls on a
memory stream, whose reads can't resume inside a frame; io_uring, which saves only the system call
entry, under 2% of a send in the profile below.

`transport_benchmark --seconds 2`: 1,000 clients on 63 threads each send 24 bytes and receive 3,000
bytes at 20 Hz. Each row adds one change to the row above. Latency is from the tick to the client.

| Variant | Server cores | Frame latency p99, ms | Client cores |
|---|---|---|---|
| Beast on Asio | 0.96, 0.99, 0.93 | 81, 272, 53 | 2.2, 2.1, 2.4 |
| Own framing, level-triggered reads | 0.78, 0.78, 0.69 | 48, 37, 35 | 2.4, 1.7, 2.0 |
| Reads once per millisecond | 0.76, 0.73, 0.63 | 41, 31, 29 | 2.2, 1.9, 1.6 |
| **4 workers** | 0.72, 0.70, 0.78 | 8.1, 7.7, 9.9 | 1.8, 1.7, 2.0 |
| Clients read once per 0.5 ms | 0.45, 0.48, 0.50 | 4.8, 5.5, 7.4 | 1.7, 2.1, 2.2 |

The read interval cut the polls from 4,500-8,700 to 500-900. An earlier attempt, a sleep of 0.5 ms
after each poll with 1,000 clients on one thread, gained nothing (0.45, 0.46, 0.55 core against 0.45,
0.49, 0.45).

**What limits it.** System calls are 93% of the server thread's samples, so user space has little
left to give. The guess was that TCP itself dominates. It is the receiver's wake-up: on loopback the
sender runs the receive path, and `sock_def_readable` takes 44% of the samples, about 18 µs per
frame in this VM. With all clients on one thread, which rarely sleeps, the server needed 0.40 core.
That is the roofline here for 20,000 sends and 20,000 receives; clients on other machines would not
charge their wake-ups to the gateway.

The festival without faults, cut to 8 s, with 8 CPUs for the servers and 8 for the bots. All variants
are the code of commit ea779d8, give or take unrelated commits; the first has the old `src/net`.

| Variant | Server cores | Move observer p99, ms | Worst class p99, ms | Generator lag p99, ms |
|---|---|---|---|---|
| Beast on Asio | 3.00, 3.12, 3.12 | 101, 108, 119 | 106, 120, 142 | 3.3, 2.2, 2.2 |
| New `src/net`, `--threads 1` | 2.83, 2.75, 2.66 | 92, 88, 82 | 97, 97, 85 | 1.4, 1.4, 1.4 |
| **4 threads** | 2.94, 2.60, 2.80, 2.77, 2.79, 3.18 | 79, 73, 78, 71, 73, 81 | 80, 74, 80, 79, 79, 86 | 5.4, 4.7, 5.1, 4.4, 4.7, 5.6 |
| Bots read once per 0.5 ms | 2.74, 2.80, 2.86 | 76, 75, 75 | 81, 81, 80 | 4.7, 5.7, 5.4 |

The bots' read interval did not repeat its gain here, and it delays their timestamps, so they read
at once. Parallel rounds raise the generator lag: the bots get the same frames in a shorter burst,
which presumably saturates their 8 CPUs.

## Peer links

**Writing before the end of a poll.** In the festival the leader sent about 4,500 messages per
second and held them until its poll ended. Now the first four messages per link and poll are written
at once. Other limits were not tried.

| Variant | Hold p50, µs | Hold p90, µs | Hold p99, µs | Writes per message | Replicas' CPU, s |
|---|---|---|---|---|---|
| After the poll | 145, 193, 126 | 802, 961, 566 | 3,117, 3,310, 1,783 | 0.82, 0.80, 0.84 | 8.8, 9.7, 8.9 |
| **First four at once** | 0, 0, 0 | 0, 0, 0 | 2,313, 2,033, 1,748 | 0.96, 0.97, 0.97 | 10.4, 9.1, 9.0 |

The effect on the observer latency was below the spread of the runs.

**Copies.** `memmove` and `memset` were 20% of a bulk transfer, partly in OpenSSL's memory BIO. A BIO
on the link's own buffers removes one copy in each direction. With 2 MB messages at 80 MB/s each way,
the two client threads took 0.166, 0.182 and 0.177 core against 0.200, 0.187 and 0.195; the server's
cost did not change measurably (0.159, 0.183, 0.197 against 0.190, 0.181, 0.185). The kernel (39%)
and libcrypto (35%) are the rest. The festival's leader sends only 10 MB/s.

**Cipher.** `openssl speed` on 16 KiB records, one run: AES-128-GCM 4.06 GB/s, ChaCha20-Poly1305 4.00,
AES-256-GCM 2.99. AES-128-GCM stays.

**Congestion control** stays the system's default, BBR here. With 2 MB messages BBR had a slowest
message of 59 to 74 ms in 6 of 10 runs, and Reno and CUBIC in none of 8. With 300 kB messages its p99
was no worse: 10.5, 10.6 and 12.0 ms against CUBIC's 13.4, 10.9 and 13.6.

## Allocator

Debian's packages were preloaded into the same festival run. The share is from one 4 s profile of
the server processes each, kernel included.

| Allocator | Share of samples | Server cores | Peak memory, MiB |
|---|---|---|---|
| glibc 2.36 | 9.7% | 2.74, 3.13, 2.83, 2.90 | 546, 548, 546, 547 |
| mimalloc 2.0.9 | 7.1% | 2.95, 2.77, 2.62, 2.84 | 516, 556, 510, 554 |
| **jemalloc 5.3.0** | 3.7% | 2.93, 2.78, 2.60, 2.88 | 562, 554, 555, 525 |

The core counts do not separate the three, so the profile decided. mimalloc was expected to win; why
this build of it is slower was not examined.

## TLS records of player links

The workers of the tables above are gone; see [gateway-threads.md](gateway-threads.md).

A scratch program has 500 loopback connections per variant. In each round its server sends one frame and reads one 30-byte input on each, after
48 MB of other memory have passed through the cache. The variants alternate within one process. Figures are the server's CPU µs per
client and round, as medians of 41 rounds, in three runs on a busy machine with OpenSSL 3.0.19. They exclude `epoll_wait` and wake-ups.

| Variant, each alone | 750-byte frame | 6,000-byte frame |
|---|---|---|
| Plain TCP, the floor | 12.3, 11.7, 12.9 | 12.7, 14.6, 14.1 |
| Plain TCP with CUBIC | 12.6, 11.9, 12.3 | 12.7, 14.1, 14.0 |
| TLS as in 0.4.0, with AES-256-GCM | 23.8, 22.5, 23.7 | 26.4, 30.3, 28.7 |
| No `ERR_clear_error` before a read | 23.2, 22.1, 23.4 | 25.5, 30.3, 28.2 |
| Read-ahead | 22.9, 22.3, 24.1 | 25.7, 30.5, 28.6 |
| OpenSSL keeps its buffers | 24.8, 22.6, 23.7 | 26.2, 32.6, 29.8 |
| AES-128-GCM | 23.3, 22.0, 23.3 | 25.7, 31.0, 28.2 |
| ChaCha20-Poly1305 | 24.0, 22.2, 23.9 | 25.5, 30.8, 28.7 |
| A socket BIO with read-ahead | 24.4, 23.0, 24.0 | 26.6, 31.2, 28.4 |
| 16 records, then their 16 system calls | 23.1, 21.5, 23.5 | 25.9, 31.0, 27.8 |
| **One output buffer for all connections** | 22.2, 21.7, 23.0 | 24.7, 30.1, 27.6 |

The guess was that options or the cipher would matter. None gains more than about 0.5 µs, so all stay as they were, and the cipher remains
the system's choice. Decrypting 30 bytes takes 5 µs, nearly as long as encrypting 750, which points at cache misses in each
connection's state. A second series started from the shared buffer without `ERR_clear_error`; its figures are the excess over plain TCP in the same run:

| Variant | µs above plain TCP |
|---|---|
| No prefetch | 11.2, 9.6, 11.0 |
| **Prefetch of the `SSL` object** | 10.5, 8.6, 10.5 |
| Huge pages for the heap (`MALLOC_CONF=thp:always`), no prefetch | 9.4, 9.2, 8.5 |

Huge pages would apply to every role, and their cost in memory was not measured, so they stay off. The cipher contexts are private to OpenSSL and
can't be prefetched. The kernel of these machines has no TLS module. So about 9 µs per client and slot remain above plain TCP.

The product got the shared buffer, one record for the fragments of a frame (up to TLS's 16 KiB), prefetches of the `SSL` object and of the next
connection, inputs parsed on the stack, and fewer lookups of the send queue. They were measured only together: one gateway with 400 bots on `wss://` and 0.4.0's
view code, all on four busy CPUs, alternating.

| µs per client and slot | User | Kernel |
|---|---|---|
| Before | 39.8, 44.3, 47.4 | 18.5, 21.6, 23.5 |
| After | 40.5, 43.0, 46.1 | 22.1, 22.4, 22.6 |

The gain is below the spread of those runs. In a profile before the change, `send` was 19% of the gateway, OpenSSL 14%, `recv` 4%, `epoll_wait` 3% and the sampling of `TCP_INFO` 1%.
