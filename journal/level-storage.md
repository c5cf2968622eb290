# Storing and distributing levels

A level has up to 512 MiB, and a definition at most 8 MiB. Nodes must need no files, a backup must have the level, and no
transfer may delay a step. A forced recovery, a snapshot install and a restore must never leave a definition without its level.

## Where the chunks live

| Option | Assessment |
|---|---|
| Content-addressed files beside the checkpoints | This was the first plan, and was not built. Each level is written once. But the snapshot install, the log stream, the backup, `restore --from-replicas`, the archive and damage recovery would each need a second transfer, and a file could be deleted only when no retained checkpoint names it. |
| Shared immutable buffers in the replicated state | Chosen. Every one of those paths already carries the state, so one invariant covers them: a state has every chunk that its definition names. The apply rule establishes it, and loading a state checks it. |

Capturing a checkpoint copies one vector of at most 8,193 pointers. The price is memory on each replica and in the console, and one
more copy of the bytes in each checkpoint. As with dormant groups, the checkpoint interval grows by 64 MiB for each 64 MiB of chunks, so
that copy stays below the log's own disk traffic. Separate files become worth their complexity if levels of several hundred MiB are common.

The one path that broke the invariant was the repair of an inconsistent cut, which copies the newest definition to every shard. It now copies the chunks too.

## Three assets instead of one

The first plan had each node derive the collision triangles from the glTF file. A node would then fetch every texture, and any change
of the importer would change saved levels. `apply` now stores the triangles and the navmesh separately. For the demo level of 581,120
triangles, the model has 10.8 MB, the triangles 0.7 MB and the navmesh 0.5 MB. That level is regular and mostly flat, so a modelled one compresses less.

## Who copies

- If `apply` uploaded to every shard, a shard that was down could not follow shard 0's definition by itself. So `apply` uploads to shard 0 only, and the other leaders pull.
- Nodes and gateways fetch on a connection of their own. On the leader's link, a grant would wait 20 ms behind one chunk at 100 Mbit/s.
- A node loads its scripts only after its levels. The existing `is_loading` flag and the edit barrier therefore cover levels without a new message.
- A client may learn a hash before its gateway has the file. The request then waits, because a stock glTF loader does not retry a 503.

## Measurement

`up` ran two shards of three replicas on four CPUs of a **busy machine**, with one walking player at 20 Hz. The demo level of 581,120 triangles was then added to
`world.toml`. The ranges cover three runs, over plain HTTP on loopback.

| Phase | Duration | Longest gap between frames |
|---|---|---|
| Before the edit | 4 s | 58 to 65 ms |
| Import and bake, on two threads | 14.1 to 16.0 s | 57 to 63 ms |
| Upload of 47 chunks | 0.8 s | 58 to 61 ms |
| Copy to shard 1, and load on the nodes | 2.6 to 3.2 s | 60 to 61 ms |
| One download | 0.24 to 0.25 s | 51 to 56 ms |
| 20 concurrent downloads, at the default 400 Mbit/s | 4.3 to 4.4 s | 55 to 62 ms |

Three earlier runs showed gaps of 209 to 290 ms in the last phase. The measuring client had started 20 `curl` processes from its own event loop; with one process the gaps disappeared.

Three further runs used one shard, and one block of the demo level with a random texture of 200 MiB.

| Phase | Duration | Longest gap between frames |
|---|---|---|
| Upload of 803 chunks, with its checkpoints | 12.8 s | 64 to 73 ms |
| Load on the nodes, which skip the model | 0.2 to 0.3 s | 55 to 62 ms |
| First download, which waits for the gateway's own fetch | 17.2 s | 60 to 84 ms |
| Backup | 4.9 to 5.2 s | 57 to 62 ms |
| A follower is killed, and catches up from an empty directory | Within 12 s | 109 to 137 ms |

The last gap was not traced; all replicas shared one disk. Before that kill, the follower had 250 to 290 MiB resident, after a peak of 720 to 760 MiB. No run had a loaded city.

This level showed a mistake. A gateway loaded its collision triangles together with the model, so its inspections lagged 13 s behind the nodes. It now loads the triangles first.
