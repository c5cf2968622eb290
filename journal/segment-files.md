# Segment files

## Problem

Every input waits for one `fdatasync` on two replicas. Checkpoints, archive copies and trimming use
the same disk. Recovery must also tell a torn last write, which it drops, from damage to acknowledged
data, which it must not drop silently.

## Sync latency

A scratch program ran three `LogWriter`s on one ext4 virtual disk of the shared 32-core VM (load
average about 5). Each wrote and synced 32 KiB every 4 ms, 750 times. In the rows with a large file,
a fourth thread wrote 16 MiB with 200 ms pauses, which is far more often than checkpoints happen.
The rows ran alternately, three times. Figures are milliseconds per write and sync.

| Segment | Large file | p50 | p99 |
|---|---|---|---|
| Growing | none | 1.03, 0.87, 0.80 | 2.90, 2.36, 1.81 |
| Overwriting a spare | none | 0.79, 0.73, 0.75 | 1.97, 1.59, 2.12 |
| Growing | one write, one sync | 1.11, 1.05, 1.04 | 7.22, 8.85, 6.29 |
| Overwriting a spare | one write, one sync | 0.78, 0.85, 0.76 | 7.23, 7.94, 6.55 |
| Overwriting a spare | synced per 1 MiB | 0.75, 0.58, 0.84 | 2.69, 2.78, 2.68 |

- Spares alone gain 0.05 to 0.3 ms at p50. Their gain at p99 is within the noise.
- A wrong guess: an overwrite needs no journal commit, so it was expected to be immune to another
  file's large sync. It is not: p99 stays at 7 ms.
- Syncing large files per 1 MiB alone brings p99 from 7 ms to 2.7 ms. It is the larger gain.

Both are in use. Trimmed segments become spares, which costs no writes. Until trimming starts, one
zero-filled spare is written ahead, which doubles the bytes written in that phase. `O_DIRECT` with
`O_DSYNC` was not tried: it needs padding to sectors.

## Torn writes and damage

These options were reasoned about, not measured.

| Option | Assessment |
|---|---|
| Stop at the first invalid frame | One flipped bit silently drops every later acknowledged entry. |
| Damage if any valid frame follows | Sectors of one unsynced write persist in any order, so a plain power loss would look like damage. |
| Sync the durable length in a second location | Exact, but it doubles the sync latency. |
| An unsynced marker after each sync (chosen) | One 26-byte write to the page cache. It survives `SIGKILL`, and the next sync makes it durable. |

The remaining case is power loss that takes the last marker, together with damage to the last write.
The disk then equals a slightly older copy, which the consensus protocol tolerates. A test flips
every bit of a small log, and finds that each flip is reported or loses no entry.

## Truncation and reuse

Files are never truncated or appended to after a restart. A conflicting suffix is replaced by
appending an entry with a lower index, so it needs no extra sync and is atomic. A restart begins a
new segment whose header records the valid length of the old one. Appending in place instead could
make a surviving frame of the torn write valid again, if new frames happened to end at its offset.
Frame checksums cover the segment number and the offset, so a recycled file needs no erasing.

The term is a frame in the log, not a file of its own, so a term change shares the entries' sync.

Trimming and appending run on different threads and share no memory: the trimmer decides from the
segment headers, and passes spares to the writer by renaming them.

## Folios, direct I/O and background writes

One writer that writes and syncs 10 kB, with the variants interleaved, on a loaded 32-core VM with Linux
7.3. Figures are µs.

| Segment | CPU | p50 | p99 |
|---|---|---|---|
| Growing | 343 | 823 | 3,384 |
| A spare that was written 1 MiB at a time | 222 | 445 | 1,240 |
| **A spare that was written 16 KiB at a time** | 168 | 384 | 1,025 |
| `O_DIRECT` and `O_DSYNC`, without the sync marker | 140 | 359 | 871 |
| `O_DIRECT` and `fdatasync`, with the marker | 197 | 482 | 1,141 |

ext4 keeps a large write in one large folio, and every later write and write-back visits all its
blocks. Direct I/O gains only if the marker goes, so it is not used. A small city stayed in its first,
growing segment for minutes; the writer now extends such a file by 128 KiB of zeros at a time.

Three writers at 600 syncs per second, while three spares of 16 MiB are written. The time is until two
of them have synced, in ms, in two runs on that VM.

| Spare | p50 | p99 |
|---|---|---|
| None | 0.68, 0.68 | 3.3, 4.0 |
| At once, synced per 1 MiB (before) | 0.72, 0.74 | 24.8, 13.7 |
| At once, `sync_file_range` per 128 KiB, one sync | 0.66, 0.67 | 1.6, 1.3 |
| The same, spread over 1.4 s | 0.66, 0.67 | 1.6, 5.9 |

Checkpoints now use the third form, and spares the fourth, which also spares a disk of 100 MB/s a
burst. The first row shows how noisy the tail is.
