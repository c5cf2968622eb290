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
