# The festival's memory

**Problem.** The goal is 600 MiB for the 13 server processes. The festival took 815 to 828 MiB, about
100 more than at 776c976.

## Where it was

From `/proc/PID/smaps` and jemalloc's heap profiles, in MB:

| Part | Each | Processes |
|---|---|---|
| Mapped code: the executable 9, OpenSSL 4.7, libcurl and its dependencies 3.7, Protobuf 2.2, others 5 | 24.5 | 13 |
| Objects and their data | 22 | 3 replicas |
| Retained Raft entries | 17 to 20 | 3 replicas |
| Characters' trails: 48 bytes per sample, 20 samples per second, 20 s (computed) | 19 | 3 replicas |
| A checkpoint's message and three copies of its encoding, kept by that thread's arena | About 30 | 3 replicas |
| The zeros of a spare segment, briefly | 16 | 3 replicas |
| Mirrored objects, of which 8 are copies of equal NPC data | 19 | 2 gateways |

The trails probably explain more than half of the rise; the older commit was not profiled. The metric
adds resident sets, so it counts shared code 13 times. A run with 634 MiB by that sum had a
proportional set size of 374 MiB.

## Changes

The festival's peak without faults for 38 s, which includes a checkpoint, on idle 8-vCPU VMs unless
marked *loaded*.

| Change | Gain |
|---|---|
| Trails as 8-byte deltas (44da742) | 4.1 to 4.5 MB per replica instead of 19 |
| Checkpoints serialized one object at a time; spares written from a buffer of 16 KiB | Not measured alone. A checkpoint now adds about 13 MB to a replica's peak (loaded). |
| libcurl loaded at its first use | 3.3 MB per process |
| All of those | 660, 665, 658 MiB |
| Equal data shared in mirrors, and jemalloc's background thread with a decay of 2 s | 641, 641, 638 MiB; a gateway has 10 MB less |
| Linking with `-z keep-text-section-prefix` and `--gc-sections` | 2 to 3 MB per process. Static initializers lay all over the code, so a start mapped nearly every page. |
| **Everything**, at 56f2b05 | **583, 581, 580 MiB**, against 775, 775, 766 at cfa2530, which has only the trails and the spares. Other work shrank the log to a quarter in between. |

The whole festival, with its faults, was not measured here.

## Rejected

| Option | Result |
|---|---|
| One arena, a decay of 1 s and a small thread cache | 642 against 665 MiB (loaded, one run each). Frames would then contend for one lock. |
| Static Protobuf; the servers' libraries first in the link | 0.9 and about 0.6 MB per process, all of it shared pages |
| Transparent huge pages for the heap | 115 MiB more, and no measurable CPU gain ([server-cost.md](server-cost.md)) |
| Retaining 4 MiB of Raft entries instead of 16 | Not built. It would save 45 MiB, and make a follower that pauses for 5 s need a snapshot. |
| A separate executable for the servers | Not built. It would lower the metric, and free no memory. |
