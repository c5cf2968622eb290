# Views as layered streams of shared bytes

## Problem

With [shared snapshots and overrides](view-deltas.md), a gateway kept masks for every client and block, and an
override for every object that it had sent alone. It encoded each near set for one client. In a plaza of 2,000,
that view work took 31 to 47 µs of a frame's 78 to 118. One changed field resent the whole public state: 41.8 kB/s
per observer instead of 0.7. A light bot still had to parse every group of rows.

A prototype without ticks, groups, a far tier or slow clients needed 1 to 2 µs per frame. It had 5 Hz deltas per
16 m tile, each tile with its own phase, and 20 Hz rows against that base.

The last commit with the former path is 2161bc21, and 14d6286c replaces it.

## Design

- A **tile** has the visible objects of one layer in a square of 64 m. A step writes its state into the tile while
  the object is in the cache. A snapshot is a copy of that array, taken when the first view needs it.
- A client's state is one **snapshot pointer per tile**. The update from a snapshot to the present is encoded once
  per round, for all clients that have it. Clients of one phase have the same snapshots, so a crowded tile is encoded
  once per round and rate.
- **All tiles of a view are updated in one frame.** An object that crosses a border is then in exactly one tile, and a
  group is at one tick, without any anchor. Between its 2.5 Hz updates, a far tile gets only its entries, removals, new
  details and coupled members.
- A **slow client** keeps its old snapshots. Its next update is one delta, after which it shares bytes again.
- **Near rows** lead from the base to the present, so the gateway doesn't record who got which. It selects them by
  distance from a 4 m grid, and copies each from the round's buffer.
- The **own group** has a private section with deltas between frames. It comes first, so a light bot stops after it.
- The **client measures distances**, and shows only the objects within the contract's radii.
- A silent shard or a divided group gives the affected tiles a private snapshot, without the withheld objects or with
  their former states.

## Options

| Option | Built | Consequence |
|---|---|---|
| A phase per tile, as in the prototype | No | An object that crosses a border is in two tiles or none for up to three frames. Groups need anchors, and a change of anchor needs the same care again. |
| One phase for all tiles and clients | No | Every fourth round sends every client's largest frame. |
| Keyframes for a client that has missed an update | No | A record has about six times the bytes of a packed row, so congestion would cause more congestion. |
| Tiles that split by density | No | A crossing costs a record. Tiles of 16 m would have four times as many crossings. |
| Snapshots read from the mirror's objects, also for the near set | Yes | In the sparse run of `gateway_benchmark`, 15.3 ms per slot against the former path's 12.1. |
| The same, with the near set read directly from the objects | Yes | In the sparse scenario below, 8,861 samples. |
| **States written at each step, with a version per element** | 14d6286c | Chosen: 7,101 samples. An update reads a tile's members only where a version differs. |
| A client that stores every base apart from its object | Yes | 91 to 100 ns per update in a plaza of 5,000, against the former 34. The client now stores a base apart only while it differs from the shown object. |
| A light bot that filters tiles by kind | Yes | 7.4 ms per slot for 600 bots in a plaza of 5,000, against the former 5.7. With the own group's section, 4.7 against 6.9. |

## Measurements

All figures are from four CPUs of a busy machine, with a load average of about 90 on 32 cores. Old (574249b6) and
new ran alternately, three times each. The builds also differ by other changes, so the first table counts only the `perf`
samples of the view's and the decoder's functions, at 2 kHz for 15 s of load. **No full-size run was made.**

| Scenario, one gateway | Gateway's view work | Bots' decoder | Mean kB/s |
|---|---|---|---|
| Plaza: `plaza_5000` with 600 players within 50 m | 8,136-9,499 → 4,461-4,788 | 4,177-4,828 → 4,164-4,588 | 23-32 → 39-54 |
| Sparse: the densities of `one_shard_10x` without its crowd, with 500 players | 7,520-7,768 → 7,495-7,884 | 1,966-2,045 → 1,631-1,655 | 6.0-6.7 → 12.4-12.8 |

All twelve runs were overloaded, with a view completeness of 0.61 to 0.98, so they sent fewer and larger frames than a
healthy run. In a quieter minute, one sparse pair had a completeness of 1, with 7,735 → 7,101 samples and 3.8 → 7.1 kB/s.
One new plaza run had 0.9999, with 4,176 samples, about 11 µs per frame, and 33 kB/s.

`gateway_benchmark` times all handlers, including the simulated network. In ms per slot:

| Arguments | Gateway | Clients | Plaza client, kB/s |
|---|---|---|---|
| `--players 600 --plaza-players 600 --plaza-radius-m 95 --other-players 4400 --light-clients` | 24.8-36.2 → 13.7-21.8 | 6.9-9.5 → 3.5-5.5 | 65 → 83 |
| `--players 200 --plaza-players 200 --plaza-radius-m 95 --other-players 4800` | 7.5-13.4 → 7.1-7.8 | 9.1-15.8 → 23.5-26.2 | 61 → 83 |
| None: the festival | 28.7-31.3 → 27.5-30.1 | 14.3-15.7 → 37.0-39.5 | 18 → 31 |
| `--players 600 --plaza-players 1` | 17.1-18.2 → 18.2-19.4 | 4.9-5.1 → 10.2-10.7 | 13 → 28 |

**The design halves the view work in a crowd, and gains nothing for lone players.** It misses the prototype's 1 to 2 µs.
**It costs 1.3 to 2.1 times the bytes,** for whole tiles, velocities and near rows of about 8 bytes. A client that decodes
everything takes 1.5 to 2.7 times as long, and a light one a little over half.

One field that changes ten times a second beside 4 kB of other fields costs an observer 545 B/s, against 508 without
them. In one sparse pair of `gateway_benchmark`, jemalloc's `thp:always` saved 18% of the gateway's time; it is not enabled.

The roofline of a lone player's frame is about 250 cache lines, by count: 75 for the steps, 45 for the near set, and a
quarter of a tile update's 540. With ten misses in flight at 100 ns, that is 2.5 µs. The busy machine took about 20.

## Failures and wrong guesses

- **Instruction counts predicted 2 µs per frame, as they did wrongly for the two earlier designs.** The profile is
  cache misses. On the busy machine, a function with one miss per frame took 0.25 µs.
- **Small tiles don't make a lone player cheap.** Its view has about 45 tiles, each behind three dependent
  loads, and they hold twice the objects that it shows.
- **A viewpoint showed old bases.** A far object entered with its base of 200 ms earlier, when the viewer came
  close enough between two far updates. That state was saved, but not at the frame's index. The simulator and the
  checker accept this; the audit found it. A frame with a viewpoint now has all rows.
- **A base out of range can be outdated.** The mirror keeps a removed root while a cell is unanswered. The former path
  checked each entry into a view, but here the client decides that. The gateway now takes such a root out of the tile
  before a viewpoint reaches it. The audit also saw such a root's last state sent at a later index, so it gets no more rows.
- **Larger near rows exposed the window of a slow client.** At 1 kB/s it took a minute to drain, and a simulator
  test had passed only because its crowd needed fewer bytes. 2161bc21 shrinks the window earlier.
- **The tests of congestion stopped congesting again,** because their changing names now travelled as patches of a few bytes.

## Not tried

- Phases by area instead of by character, so that neighbours in a sparse area share their updates.
- Tiles of 32 m in crowds of NPCs, and near rows packed by bits. Both would recover some of the bytes.
- Serializing a frame without its two copies, into the Protobuf message and out of it.

## Room in the format

Bits 10 to 12 of a row's mask are unused, for pitch, roll and an animation state. A notice between two frames can
be record sections and own rows: a client drops a later repetition of those states, and `BaseLayer::add_loose_object`
tracks an object that no tile has yet.
