# Checking a city of several shards

## Problem

Every promise must hold across a district border, and the checker knew one log. A shard's log alone
can't show that an item exists once, or that a view has the objects of the neighbouring district.
The growth load also has ten times the festival's events, and must be checked on one machine with 8
cores and 32 GiB.

## One replay or one per shard

| Option | For | Against | Outcome |
|---|---|---|---|
| One replay per shard, then match seals with imports | Replays run in parallel | An object's versions lie in several timelines with separate batch numbers, so every view, clock and input check needs a second form | Reasoned about only |
| Count items at consistent cuts | Simple | Finds a loss only at a cut, and says nothing about views | Reasoned about only |
| One replay of a merged order | The later checks are unchanged. Each object has one copy, so a duplicate can't be represented and must be reported. | The replay is one thread | Chosen |

The merge takes the shard whose next entry is earliest, unless that entry is an import without its
seal or a release without its import. Time alone is not enough: on separate machines the clock
error (3.4 ms) is about as large as a crossing. If every shard waits, the earliest entry is applied
and reported. This order can hide a release that was premature in real time but whose import
committed anyway; such a run lost nothing, and one that loses the import is reported.

A sealed group keeps its last version in the timeline. So the existing view audit requires it to
stay in view during the crossing, and flicker needed no new check.

A multiple failure used to waive the 5 s limits for the whole city. If only replicas fail, the waiver
now covers only the objects of their shards. Actions keep the wide waiver: a character's actions are
ordered, so one that names a target in a stopped shard delays those behind it.

## First shards

A keyed object could start in its district if shard 0 got a list of the remote keys. Instead every
keyed group starts in shard 0 and is sealed when it wakes, which is the path of each registered
character anyway. Ids keep their counter and get the shard's bits. Ids inside game state are opaque
and are not rewritten, so the bench assigns the shards before it hands ids to its bots.

## What the first runs found

All on one 32-core machine with a load average of 25 to 90 from other work, so their latencies and
tick rates mean nothing. One run each. The existing scenarios got 4 shards and at least 8 nodes.

| Run | Crossings | Finding |
|---|---|---|
| `district_smoke` | 114 | Pass |
| `district_faults` | 996 | Pass. Far from the stopped shards the longest stall was 117 ms. Next to them, players outside those shards waited up to 6.9 s for actions. |
| `district_corner` | 12,193 | No safety violation, checkpoints included. P19, P20, P23 and P24 failed; the listed cases were after 110 s, when the servers' CPU share had fallen from 3.5 to 2.1 cores. |
| `growth_3x` | 5,321 | No safety violation, but P8 and the timing promises failed throughout |
| `item_races`, `market_day`, `partitions`, `host_loss` | 524 to 1,565 | Pass |
| `partition_shapes`, `slow_clients` | 2,281 and 997 | No safety violation |
| `thousand_machines` cut to 160 nodes | 583 | Every node wrote; no false takeover; 16 killed nodes were replaced in 156 ms |
| `disk_faults` | 2,627 | No safety violation; completeness 0.9987 |
| `checkpoint_faults` | 4,403 | **12 violations of P13 and P17**, below |
| `borders` | 2,643 | **39 objects left a view for about 50 ms** (P23), below |

**An inventory from the future.** A remote gift left shard 1 at tick 1,098 and was delivered in shard
2. The gateway served both players, and shard 2's feed was ahead. Its store has one copy of the item,
so the delivery took it out of the sender's inventory, which the sender then got with tick 1,097.
Nothing was lost, but that state was never saved. A tick bound can't fix it: the gateway doesn't know
the tick of the send, and an idle sender never reaches that of the receipt. The gateway now records
which items were taken early, and withholds that holder's private state until its own feed reports
them. The next run had 4,397 crossings and no such violation. The smoke run had missed it with 18
remote gifts.

**Flicker on a teleport.** In the case that I traced, a player teleported 360 m, within the observer's
view but to a cell beyond the margin of its shard. That shard's feed reported a plain removal, and
the destination's feed added the player again 52 ms later. The gateway now keeps such an
object in view until a feed has it again.

**Unexplained.** At 40 Hz, `checkpoint_faults` had a completeness of 0.981 and 0.985 on four shards,
and over 0.999 on one. I suspected that rounds of several shards miss steps, but at 20 Hz two
simultaneous runs on 1 and 16 shards both had 1.0. The 40 Hz runs need an idle machine.

## Cost

`growth_3x`, 96 s and 3.2M changes per second, on the loaded machine:

| Item | Figure |
|---|---|
| History | 1.2 GB |
| One replica's data directory | Up to 291 MiB |
| Bots | 6 cores for 3,000 |
| Checker | 193 CPU seconds, 60 s elapsed, and 5.4 GB at the peak with the history |
| Of that, the replay | 44 s elapsed, about 18% of the CPU time; it ran beside nine `nimbara dump` processes |

I expected the one replay thread to be the limit at ten times. The view audit is larger, at about 40%,
but runs on all cores. Its search for candidates (5.8%) scanned every object for each observer, which
grows with the square of the city; it now scans a strip of objects sorted by x.

`growth_10x` did not start on one machine. Its 100 nodes owned the 600,000 objects after 4 s, but 41
of the 10,000 bots were offline at the setup timeout. The hard limit was 20,000 file descriptors and a
bot has two connections, which is the likely cause; the harness now refuses that at once. So the
checker's cost at ten times is an extrapolation: about 20 GB, and 4 minutes on 8 cores.
