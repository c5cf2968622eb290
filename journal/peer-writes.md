# A replica's sockets and TLS

**Problem.** Sockets, wake-ups and TLS took 17 to 50% of the leader's thread. In the festival its sends
alone took 0.12 core (loaded), or about 30 µs each. More than half of that wakes the receiver.

## Two designs

Both are in d2f88a7.

- **Less work per message.** A replica's messages to nodes and gateways share TLS records and system
  calls. They are written before a poll, after applying, and at the poll's end. Messages to a replica
  are written at once. A large message is encrypted without a copy.
- **Sender threads.** Up to two threads encrypt and write. Reads stay on the loop's thread, where they
  cost a fifth as much as the sends.

The festival's peak without faults, on idle 8-vCPU VMs with 4 vCPUs for the servers. The first two rows
alternated on one VM; the third is from another comparison.

| Variant | Servers' cores | Observer p99, ms |
|---|---|---|
| The first four messages per link at once (before) | 1.85, 2.08, 1.91 | 81.8, 80.7, 66.9 |
| **Coalescing** | 2.08, 1.88, 1.88 | 73.6, 67.0, 66.3 |
| Coalescing, and always a sender thread | 2.16, 2.07, 2.16 | 71.7, 70.4, 76.2 |

Coalescing gains no measurable CPU, probably because the leader had just stopped sending most of its
small messages. At this load the extra hop of a sender thread only costs.

The saturated `log_benchmark` on a loaded 32-core VM, alternating:

| Variant | M events/s | Commit p99, ms |
|---|---|---|
| No sender threads | 9.4, 13.2, 12.5, 13.5 | 123, 90, 65, 53 |
| Two | 12.0, 12.3, 12.2, 14.4 | 64, 60, 56, 77 |

In the last pair the two threads took over 0.45 core from a saturated leader, and the followers' threads
went from 75% to 90% busy. The difference in throughput is within the noise. A comparison with 3,000
players overloaded its machine in both variants, so the gain on an idle machine is **not established**.

## Chosen

Coalescing always, and sender threads only while the loop's thread uses 35% of a CPU or more.

## The sync on the loop's thread

Commit 0c8571a saves two wake-ups per sync, and was reverted. At 1.2M events/s on an otherwise idle
32-core VM with some steal, commit p50 and p99 in ms:

| Variant | p50 | p99 |
|---|---|---|
| **A thread for syncs** | 1.29, 1.40, 1.24 | 2.89, 3.20, 2.74 |
| On the loop's thread | 1.33, 1.58, 1.41 | 3.53, 11.4, 5.35 |

## A regression on the way

In the same benchmark, coalescing together with spares in small steps (6afb962) moved p50 from 1.23,
1.26, 1.20 to 1.34, 1.54, 1.54, and p99 from 3.94, 3.38, 3.18 to 2.20, 8.96, 6.75. The likely cause of
the median is that confirmations waited for the leader's periodic work, hence the write after
applying (82476f0). Checkpoints were still synced per 1 MiB ([segment-files.md](segment-files.md)). With
both changed, a loaded machine gave a p50 of 2.03, 1.77, 1.96 against 2.27, 2.08, 2.09 at the start, and
tails too noisy to compare. The floor is the disk: a majority of three bare writers has a p50 of 0.67 ms
and a p99 of 1.3 to 4.
