# The log alone: throughput and commit latency

**Problem.** The goal is 20M fenced, synced movement events per second on one shard, and half of
Valkey's commit p99 at 1.2M/s. The result is 15.1M/s (14.3 to 15.4) and 3.2 ms against 5.3 ms. Both
are misses. [motion-blocks.md](motion-blocks.md) has the later work.

Figures come from `log_benchmark` (30 writers, 60,000 objects, 4.7 bytes per event) on an otherwise
idle 32-vCPU EPYC VM, unless they are marked *loaded*: 16 CPUs of such a VM whose other CPUs had a
load average of 40 to 85. Variants alternated, in runs of 1.5 to 5 s.

## Roofline

20M/s leaves the leader's one thread 50 ns per event. The disk is not the limit: three replicas write
280 MB/s of about 650. Scratch loops, loaded, in ns per object or row:

| Loop | ns |
|---|---|
| Check and update 60,000 objects of 104 bytes in random order, passes back to back | 2.6 |
| The same with 8 ms between passes: no prefetch; 24 ahead; 60 ahead | 37; 12.4; 9.0 |
| With 8 ms between passes, 24 ahead: 64-byte objects; contiguous per batch; sequential; huge pages | 12.9; 16.0; 12.0; 15.8 |
| `decode_movement`, warm | 5.4 |

The state is out of the cache after 8 ms, probably because other tenants share the L3. So apply has
a floor near 15 ns, or about 65M/s without any I/O.

## Throughput

| Variant | M events/s |
|---|---|
| Start, 2 batches in flight per writer | 8.5, 7.8, 7.1 |
| Id lookup in two passes, prefetch 64 rows ahead (kept) | 8.4, 8.8, 8.6 |
| That, with apply slices (see below) | 9.9, 9.4, 10.1 |
| That, with non-temporal prefetch; or with mimalloc | 9.5, 9.6, 11.2; 9.2, 10.5, 9.6 |
| Huge pages through glibc, against the start in another set of six runs | 7.7 to 8.5, against 6.8 to 7.9 |
| Start, 8 batches in flight (now the benchmark's default) | 12.2, 11.7, 10.3 |
| 8 in flight, with the prefetch and the slices | 11.7, 12.5, 12.2 |
| Arena parsing (kept), against its parent | 13.0, 11.9, 13.2, against 12.9, 11.8, 11.8 |
| That, without zero-filled spare segments | 13.7, 13.9, 12.5 |
| Final: no slices, and with jemalloc and the changes of [transport.md](transport.md) | 14.3, 15.1, 15.4 |

Most of the distance from the first row to the last is the deeper pipeline, which is a setting of the
benchmark, and the transport's changes. The prefetch gains about 10%. The arena's gain is within the
noise, although the allocator's share of the leader fell from 8% to 5%. Two fast paths for varints
gained nothing.

**What limits it** is the leader's thread, which was 100% busy at 13M/s, the followers' 70 to 85%:

| Share | Work |
|---|---|
| 26% | `move_objects`: 20 ns per row, mostly stalled on its prefetches |
| 18% | Kernel, of which 7% wakes other processes |
| 12% | Decoding rows |
| 10% | `locate_rows` |
| 9% | TLS |
| 11% | Copies and allocation |

Apply is 37 ns per row, and the rest 40. Reaching 20M/s probably needs TLS and the sockets on another
thread, or batches of different partitions applied in parallel. Neither was built.

## Apply slices: a wrong guess

A replica sent only at the end of a poll, so a burst's apply delayed every acknowledgement and feed
update. Commit ba139ff applied 32 KiB per poll. It helped throughput at a shallow pipeline, and made
the tail worse. It is reverted.

| Work | Slices | No slices |
|---|---|---|
| 30 batches together every 50 ms: p50, ms | 6.6, 7.2, 7.0 | 7.7, 8.4, 7.0 |
| The same: p99 | 14.9, 15.3, 16.5 | 9.3, 10.2, 12.4 |
| Festival, loaded: commit stage p99 | 28.8, 27.6, 25.3 | 16.4, 17.9, 15.7 |
| The same: observer p99 of moves | 78.8, 78.6, 81.9 | 73.3, 80.5, 74.5 |

A trace showed 100 to 300 µs between slices, in which the leader sends and so wakes its peers. That
explains about half of the difference. Spare segments were suspected too, wrongly: without them the
p99 stayed at 12 to 15 ms.

## Latency at 1.2M events/s

With writers taking turns, p50 is 1.3 ms, about one sync. Writing zero-filled spares may be part of
the tail. The p99 was 2.8, 2.8 and 2.8 ms with them, 1.8, 2.4 and 2.7 without, and 2.5, 2.2 and 3.0
when they were synced per 128 KiB. Without them p50 rose by up to 0.3 ms. Nothing was changed.

## The festival's commit stage

One trace, loaded. A sync takes 1.1 ms (p90 1.9). Per slot, each replica applies for 3.1 to 3.4 ms.
The leader's polls that apply take about twice as long, because they also build and send the feed.
The slot's batches commit in two groups, and the second waits for the first one's apply.

Relaying inputs takes the leader another 10 ms per slot, a fifth of a core, mostly in the kernel: each
millisecond it wakes the nodes. Commit 8c34748 held moves for up to 8 ms, except shortly before a
step. Seven alternating runs, loaded:

| | Holding moves | Relaying at once |
|---|---|---|
| Cores of all servers | 2.25, 2.40, 2.29, 2.42, 2.56, 2.72, 1.94 | 2.62, 2.65, 2.14, 2.63, 2.60, 2.66, 2.53 |
| Observer p99, ms | 71, 76, 72, 72, 111, 90, 70 | 71, 72, 67, 76, 75, 74, 71 |

It saves about 0.2 core. The two slow runs may be the machine's load, but latency matters more than
CPU, so it was reverted until it was measured on an idle machine; see [server-cost.md](server-cost.md).
