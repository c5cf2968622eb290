# Late or wrong views under overload

## Problem

Three overloaded runs of [10,000 players](ten-thousand-players.md#on-separate-machines) had objects missing from views, and one had outdated inventories
after its drain. The reports could not tell a late object from a lost one. No simulator test had ever paused a subscriber, because
its small worlds never filled the 256 KiB of a simulated socket and the 8 MiB of a feed queue.

## In the simulator

`OverloadedFeedTest` has queues of 256 to 4,096 bytes and no socket buffer. It pauses and starves gateways and their threads, limits downlinks, delays the leader's
stages and kills leaders, while 24 players move, teleport, pay, and create and delete objects. It audits every frame that has a recent index, and
afterwards compares each view and private state with the log.

| Code | Queue, bytes | Seeds on 1 shard; on 4 | Result |
|---|---|---|---|
| Before | 4,096 | 80; 30 | No violation |
| Before | 256 to 4,096 | 60; 0 | One frame lacked a container for over 1 s. Every view converged. |
| After | 256 to 4,096 | 80; 40 | No violation, with 4,403 pauses and 5,536 switches |
| After, with later changes of the feed and the gateways | 256 to 4,096 | 260; 100 | No violation |

The first guess was that a pause discards the copy of a new cell, but that happened only three times in the failing seed. The cause was that
requests wait for the end of a replay, and each replay overflowed again. The subscriber thus got recent updates of its old topics, and
never a new cell or holder. It could not drop a topic either, so clients that left it did not lower its load.

| Option | Verdict |
|---|---|
| Answer the requests although the queue is over its limit | Not built. The answer needs a round trip to the apply stage, during which the queue would grow without a limit. |
| A reset, once a replay has overflowed while a request waits (chosen) | It answers every request, and drops the backlog. |

That fault would explain both reports, but their histories were not kept, so that is not confirmed.

## On real processes

1,000 bots ran for 75 s on 4 CPUs of a busy machine. For the first 35 s or so, the busiest gateway was limited to 1 or 4% of a CPU every 3 s, and the leader to 8% three times,
and one leader was killed. Each of three runs had 2,700 to 3,600 switches, and no balance or inventory differed after the drain. No subscriber was paused, so these runs do not test the fix.

One run reported 48 missing objects; the five that it listed were 83 to 92 m away, within half a second, and 20 s after the last fault. Its bots lagged by 92 ms at p99, against 6 and 16 ms in the others.
A client that acknowledges late counts as congested, which postpones the tiles beyond the near set, so lateness is the probable cause. The checker now says when a missing object arrives.

The checker's rule is unchanged. It reports an object that a client lacks 1.25 s after it came into range, by the client's receipt times, so it does report a client that is
that late. P23 requires that, and the history can't tell whether the client or its gateway caused the delay.

The gateway did send current frames without an object in range. Congestion stopped a session's phase, so entries waited for up to four uncongested rounds, however long
the congestion had lasted. In a unit test, the first frame after 4 s of congestion lacked an object at 90 m in 8 of 8 trials. A frame now has the entries once
a discovery period has been postponed, and the count is 0 of 8. The run's history was not kept, so it is not confirmed that this caused its 48 reports.

## Changes of the thread count

Two overloaded runs with [writer threads](frame-writers.md#results) had a view completeness of 0.96 and 0.975, and in both the gateways changed their thread count.
The guess was that a session on a thread with a cold mirror gets frames without some objects. Those runs' histories were not examined.

**In the simulator,** `ThreadCountChangesOnlyDelayViews` logs 18 of 24 players out, and in again under the faults above while threads drain. The audit had allowed any removal in a first frame.
With one shard it now rejects those too, and fails all 6 seeds of a gateway whose resumed sessions don't wait for their cells. A temporary patch made the leader copy cells only periodically.

| Shards | Period of the copies | Seeds | Changes of the count; reductions | Result |
|---|---|---|---|---|
| 1 | No patch | 100 | 492; 143 | No violation |
| 4 | No patch | 50 | 246; 71 | No violation |
| 1 | 2 s, and no player teleports itself | 100 | 483; 145 | No wrong frame. Two seeds had an outdated private state after the drain, and passed with 8 s more. |
| 1 | 2 s | 6 | | **In three seeds a current frame lacked an object.** None did without those teleports. |
| 4 | 600 ms | 50 | 256; 72 | **In four seeds a first frame lacked an object,** and in one a later frame, which was not traced. |

So a move waits for its cells, but late snapshots cause incomplete frames in two ways, neither of which needs threads:

- A running session does not wait for new cells, so after a teleport its frames lack their objects until the snapshot arrives.
- With districts, a first frame does not wait for a shard that has answered no request for 1 s, so that one shard's outage blocks no login. In all four seeds such a shard had unanswered cells.
  The gateway sets `is_view_stalled` in such a frame. A move to another thread sends a first frame, so it can remove objects in that state.

**On real processes,** 300 bots played for 24 s while 300 more logged in, on two gateways of a busy machine. With `--threads 6 --sessions-per-thread 80` the counts changed 6 to 8 times, and about 280 to 570 sessions moved during the load.
A temporary trace called a missing object *late* unless the client already had a state from over 250 ms after the object came into range. Each row is one run.

| CPUs, with the bots | Threads | Completeness | Longest stall, ms | Missing objects: late; others |
|---|---|---|---|---|
| 3 | Growing | 1 | 105 | 0; 0 |
| 2, one for the servers | Growing | 0.972 | 611 | 0; 0 |
| The same | 1 | 1 | 165 | 0; 0 |
| 1 | Growing | 0.569, 0.557, 0.570 (three runs) | 5,490 to 7,501 | 188, 256, 473; 9, 3, 0 |
| 1 | 1 | 0.838 | 1,862 | 1; 0 |

The second row has the benchmarks' symptom without a report of a missing object, and no view was older than 505 ms. Completeness also counts each update that a later one replaces.
Threads without free CPUs made the overload worse. The checker listed no object that left a view while in range, and one run also had views that were stale for 5 s.
The 12 other objects were within 15 m of the edge of a tier, and arrived within 0.7 s of the report. Congestion postpones such entries while results and the near set continue, which would explain them, but that is not confirmed.
