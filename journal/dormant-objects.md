# Dormant objects

## Problem

50,000 offline characters with 100 items each are 5 million objects beside the festival's 60,000.
They were in the same dense array, which an attach, a takeover, the census, a new leader's feed index
and a status request all scan, and which a checkpoint copies on the replica's main thread.

## Options

| Option | Verdict |
|---|---|
| Pack only the contents, and keep the roots in the array | Simple, but 50,000 roots nearly double every scan and the pause. Not built. |
| A separate table that each caller consults | The feed, the router, the key claims and the seal would each need a second path, and a forgotten one would seal a character without its items. Not built. |
| Pack whole groups behind `ObjectStore::find` (chosen) | A miss in the array looks in a second id index and unpacks the group into a cache. The cache is dropped after each record. A group that was looked up for writing returns to the array, and is packed again if it is still dormant. |
| An embedded database on disk | Puts I/O into the state machine and the simulator, for state that fits in 25 MB. Not built. |

Each group is one Zstandard frame. The list of frames is in immutable pages of 64, so a snapshot copies
800 pointers. The id index covers the items too: a subscription or a key claim may name one.

For the checkpoint, concatenating plain `objects` fields would have kept the old format, but loading
would parse 5 million messages at once. A new field is silently ignored by an old replica, which would
lose every offline character in a rolling upgrade. So it is written only from rules version 2, which an
old replica refuses.

## Result

`dormant_benchmark`, medians, on a busy machine. The middle column is the same program at commit
717eb65, with the offline characters added as plain objects.

| | Festival alone | With 5 million, before | After |
|---|---|---|---|
| Heap, MB | 21 | 2,023 | 94 |
| Checkpoint, MB | 2.9 | 122 | 27 |
| Checkpoint pause, ms | 0.5 | 97 | 0.4 |
| Encoding, ms | 22 | 1,536 | 52 |
| Load, ms | 40 | 2,340 | 1,177 |
| New leader's feed index, ms | 2.4 | 23 | 2.3 |
| Status, ms | 0.3 | 55 | 0.3 |

Leaving the array gives the pause and the scans. Serializing takes the items from 2 GB to 119 MB, and
compression to 24 MB. The rest of the heap is mostly the id index and the keys.

## What went wrong, and what is left

- The checkpoint interval first grew by the dormant bytes themselves. With a small configured
  interval that broke the bound on disk use, which two tests caught. It now grows by one interval per
  64 MiB of packed groups.
- The first run of a scenario failed P3. The 25 MB `CreateWorld` triggered a checkpoint at index 1,
  before rules version 2 was active, so it listed all 5 million objects. A world that was created
  with packed groups now always keeps them packed.
- The feed ordered objects by address, which is no longer deterministic. It now orders by id.
- Loading still unpacks and checks every group, to rebuild the index and the keys. A restart or a
  snapshot install takes 1.1 s longer. Storing the ids and keys beside each frame would avoid that,
  and give up the check.
- The id index takes 4 bytes per object when ids are consecutive, as here, and about 270 for an id
  with no live neighbour among 64. A world whose items are mostly consumed lies in between.

## The whole scenario

One run of `festival_dormant.toml`, on a machine that other work kept at a load average of about 60 on
32 cores. No safety promise was violated, and the three replicas together used 550 to 670 MiB; all
servers peaked at 1,001 MiB, against 601 to 634 in the plain festival on an idle machine. The run was
invalid by its own generator-lag condition (12 ms against 2) and failed the timing criteria, with a
move p99 of 3.7 s during checkpoints and 2.9 s outside them. It says nothing about latency either
way; that needs an idle machine.

## A restart with a million characters

With 1,000,000 imported characters of 20 items, a restart of all replicas of 0.6.0 stalled input for 19.6 s, and a restore took 119 s, on six vCPUs.
One thread decompressed, parsed and validated 21 million objects, although the checkpoint has a checksum. A restore did that five times.

| Option | Verdict |
|---|---|
| Validate on several threads | Three replicas share the six vCPUs, so it gains at most 2 times. Only the restore does it. |
| A list of ids and keys in a new field of the checkpoint | Each editor of a stored state, such as the erasure, would have to keep it consistent. Not built. |
| **A summary in a skippable frame before each group** | Chosen. `pack_group` is its only writer, and `unpack_group` compares it with the contents. It makes the checkpoint about 15% larger. |
| Page files beside the checkpoint, of which only the changed ones are written | Not built. A checkpoint is written in the background, and delayed no player in the study. Backups, dumps, archives and snapshots all read one file. It still costs its whole size in disk writes. |

These are single runs on six CPUs of a machine with a load average of 60 to 85, so the CPU times say more than the durations.

| | 0.6.0 | Summaries | Groups also in the order of their ids |
|---|---|---|---|
| Until the restarted city has partitions, s | 23.8 | 4.8, 5.4 | 4.2 |
| CPU time of a replica until then, s | 16 to 26 | 4.2 to 4.9 | 3.5 to 4.0 |
| Restore: duration; CPU time, s | Not rerun | 60; 66 | 45; 50 |

The last restore also skips the contents when it erases membership versions. A backup of 0.6.0, which has no summaries, took 76 s.

What remains of a load is the key index, with two strings per character, the users' rows, and three copies of the bytes. A restore still loads the state three times, reads
every root three times, and inserts a million keys into the history's database, which alone is a tenth of its time.
