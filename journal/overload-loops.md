# Feedback loops under overload

All runs have festival load, on a shared 32-core machine with a load average of 70 to 150. Their times
are hints only.

## A starved gateway's clients left late

With a quarter of its CPU, a gateway polled about once per second. It reads its players, flushes their
inputs, probes the log and updates its delay once per poll. Frames ran on, because the feed's handler
started rounds itself, so the clients saw neither silence nor a delay.

| Cause | Change |
|---|---|
| The event loop read the feed 4 times, plus once per 128 connections, before a poll. Players have long shared one handler. | Only peer sockets count. |
| Rounds were 150 ms apart from start to start, so a longer round coalesced nothing. | A pause of the round's length, up to 150 ms, follows it. |
| Between two probes a backlog was no lag, and sent the leader no receipt. | It is one after 150 ms of updates without a poll. Counting from the last answer would have dropped steps after each pause of the process. |
| A lagging gateway started rounds between two updates. | Only its poll does. |

| Version | Longest stall, ms | Observer p99 from 3 s after the onset, ms |
|---|---|---|
| Before | 2,306; 4,880 | 787; 2,359 |
| The first two changes | 1,593; 4,384 | 351; 1,073 |
| All four, counting from the last answer | 1,879 | 454 |

The p99 without the fault was 220 to 540 ms in these runs. The same loop would explain two stalls of
inputs for 1.1 to 1.6 s after an election, during which frames ran on. Those were not reproduced.

## Logins never completed

The listener accepted one connection per round of the event loop. Clients gave up after 2 s, and dialled
again. Now a handler accepts up to 256, and the timeout doubles. With all servers on one core, of 1,000 bots:

| Version | Online after 45 s | Also in their vehicles |
|---|---|---|
| Before | 862; 770; once all within 5 s | 850; 758; all |
| With all changes on this page | 1,000; 1,000; 1,000 | 956; 977; 926 |

In one of the later runs a gateway was 16 s behind its feed.

## Leader changes

The silence timeout of 255 ms causes one election at most, since a false suspicion suspends it. But
nothing lengthened the election timeout for a leader's own stalls, so a takeover of over 490 ms would
repeat without end. Consecutive short terms now double it.

**Not solved:** on a saturated machine the leader waits longest for a CPU, so it counts as slow, and so
does its successor. One core had four transfers in 38 s, which only the hold limits. Predicting the
successor's lateness from its present one failed in 6 of 6 seeds, since that value is too noisy. A wider
margin would keep a leader with real steal, and was not built.

A later attempt let each voter lead once: a former leader was no successor unless the present one was twice as slow as it had
been. With half a CPU for whoever led, three voters still had 3 or 4 elections in 2 minutes. The record must also expire,
or a leader that is really slow stays, and each expiry starts another rotation. It was dropped;
`KnownDefectLeadershipRotatesWhileEachLeaderWaitsForACpu` shows the defect.

## Input waits for an overloaded leader or gateway

**Not solved.** `simulator/overload` shows waits of 10.5 s with slow replicas and 12.8 s with slow gateways, for 200 actions
per second. A slower clock can't bound them in general: clients send actions on their own clocks, and each costs a gateway and
the leader the same at any step rate. Only a refusal could, but a refusal is a saved result and takes the same path. A fix
needs a window of pending actions that gateways can shrink, which the clients' protocol sets only in the welcome.
