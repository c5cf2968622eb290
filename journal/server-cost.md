# The servers' CPU, and the misses that remain

**Problem.** The goal is 1.5 cores for the festival, and the baseline took 2.0 to 2.3, depending on the
host. The method is that of [early-steps.md](early-steps.md).

## Holding moves in the leader

A move takes effect only at the next step, but each millisecond's moves woke their nodes. Commit
8c34748 held them for 8 ms and was reverted on noisy figures. The leader now holds them for half of
the time that remains until 2 ms before the step, less the owner's round trip: about six messages per
node and slot. One message just before the step would be cheaper, but a leader that wakes late would
then delay a whole slot's moves by 50 ms. An action sends the queue at once.

| Variant | Cores | Leader / followers / nodes / gateways | Moves p99, ms |
|---|---|---|---|
| Relaying at once | 2.03, 2.27 | 0.43 / 0.21 / 0.52 / 0.96 | 66.2, 66.7 |
| **Holding** | 1.77, 1.82 | 0.32 / 0.20 / 0.31 / 0.94 | 66.3, 65.6 |
| **Holding and early steps** | 1.91, 2.06, 2.02 | 0.36 / 0.24 / 0.37 / 1.00 | 59.3, 60.5, 60.4 |
| That, with gateways reading every 3 ms | 1.82, 1.98, 1.96 | 0.33 / 0.25 / 0.36 / 0.94 | 61.3, 61.9, 61.6 |

The last two rows are from a slower host, where holding alone took 1.86 to 1.98. Holding gains 0.35
core. The longer read interval gains 0.08 and put the worst class above 65 ms in two runs, so it was
not kept.

## What limits it

The gateways are half of the total. In a profile on a busy machine:

| Share of the gateways | Work |
|---|---|
| 40% | Kernel: one send and one receive per client and slot. A quarter of it is `_raw_spin_unlock_irqrestore`, where loopback wakes the bots. |
| 9% | Locating, decoding and mirroring rows |
| 9% | Choosing each client's objects |
| 3% | Full records |
| The rest | Flat: no function has 1% |

The roofline of 0.5 core assumes 7 µs per send and warm caches. On this VM a bare server needs 0.40 to
0.50 core for the sockets alone ([transport.md](transport.md)), and a row costs 50 to 70 ns in each of
six places ([apply-cost.md](apply-cost.md)), or 0.35 core. Thirteen processes that only keep their
clocks and sync empty steps take about 0.3. No single change closes the gap. Not built: smaller feed
cells, reading players' sockets less often early in a slot, and skipping the steps of idle partitions.

The same fixed costs keep the CPU ratio to Colyseus above 1, and the leader's one thread still limits
the log alone ([log-throughput.md](log-throughput.md)).

## A silent leader

On 16 idle vCPUs a paused leader stalls players for 722 to 1,059 ms, against 750. A killed one takes
230 to 260 ms, which is the cost of everything after the election: nodes attach and resend, and each
gateway gets a snapshot. The election timeout adds 350 to 490 ms. The remaining 100 to 300 ms were not
traced; the likely cause is the 8 unsaved steps that each partition resends, 420,000 rows. A shorter
timeout would cause elections on busy machines, and resuming the feed by index
([feed-resumption.md](feed-resumption.md)) was not built.

## After delta views, motion blocks and packed moves

The goals are now 1.4 cores for the festival, and 0.44 for the room of 1,000 players, which is half of
Colyseus's. At 56f2b05, on idle VMs with 4 vCPUs for the servers, the festival's peak took 1.69 to 2.00
cores in six runs, and the room 0.75 to 0.95. **Both are missed.** One profile each, on a loaded machine:

| Share of all servers | Festival | Room |
|---|---|---|
| Gateways: views, mirrors and sessions | 36% | 37% |
| Gateways: `send` | 14% | 24% |
| Gateways: reads and the rest of the kernel | 4% | 11% |
| Leader, with its threads | 14% | 11% |
| Followers, with theirs | 14% | 9% |
| Nodes | 18% | 9% |

The threads of `--timing-file` take about 1%.

**Roofline.** A frame costs 18 to 25 µs to send and an input 3.5 µs to read on the loaded VM, however
that is done ([player-reads.md](player-reads.md)). For 1,000 players that is 0.43 to 0.57 core, so the
sockets alone use the room's whole goal.

| Design | Result |
|---|---|
| Reading players by the step's deadline | 0.13 core less in the room; kept |
| Coalesced peer writes; sender threads ([peer-writes.md](peer-writes.md)) | No change; about 0.2 core more if always used |
| Small folios, and zeros ahead of a growing segment ([segment-files.md](segment-files.md)) | A quarter to a half less CPU per sync; kept |
| Transparent huge pages for the heap | 1.97, 2.02, 2.04 cores against 1.88 to 2.08 in another comparison, and 115 MiB more; rejected |
| Link-time optimization | Not measured. A link takes 6 CPU minutes, and fails on the assembly that embeds the interposer. |

A gateway now has up to 8 threads instead of 4, because its round is the room's longest stage. It
changes nothing below 10 CPUs.
On 16, in three alternating 12 s runs of 19548b4 and 96a5762, which also
differ in smaller changes, the festival's p99 fell from 59.0-60.0 to 58.2-59.0 ms and its round's from
11.1-11.6 to 8.9-9.7. Its CPU rose from 1.63-1.74 to 1.79-1.85 cores. The latency goal is within reach and
the CPU goal is not, so the threads stay.
