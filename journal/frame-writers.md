# Writer threads for frames

[One mirror with workers](gateway-workers.md) has replaced this design.

## Problem

After [layered streams](layered-streams.md) and [gateway threads](gateway-threads.md), one thread encoded, encrypted and sent the frames of about 500 clients.
[The festival](ten-thousand-players.md) was cheaper than at 25088efa, but its observer p99 rose from 61-63 to 68-70 ms, and a killed gateway's stall from 144-224 to 293-510 ms.

Unless a figure says otherwise, it is from an otherwise idle machine with 32 AMD EPYC vCPUs, with TLS. The *short festival* lasts 20 s, starts with the crowd in the plaza, and kills a gateway.

## A slot's timeline

Temporary trace points gave these medians in the short festival, with writers, in ms after the slot's start:

| Last deadline of inputs | Batches proposed | Applied | Gateway has the first step | Round starts | First frame | Round ends |
|---|---|---|---|---|---|---|
| -0.3 | 0.3 to 1.5 | 2.4 to 3.7 | 3.9 | 4.6 | 5.5 | 15.4 |

The wait for the step has a p99 of 49.5 ms. With these 6 ms before the first frame, even a round without duration would miss the goal of 55 ms.

## Options for a shorter round

| Option | Consequence |
|---|---|
| More gateway threads (measured [earlier](gateway-profile.md)) | Each has a feed and a mirror, and its start moves sessions: about 20% more CPU. |
| Workers that encode (reasoned) | Snapshots have unsynchronized reference counts and caches, and tiles have scratch fields. |
| Writers that the loop joins after each round (reasoned) | A writer without a CPU would stall the loop. |
| **Writers that claim one link at a time** | Chosen. The loop's thread encodes, and up to three threads add the WebSocket header, encrypt and send. |

Each link has a mutex, and whichever thread holds it writes the whole queue, which keeps the order. The loop's thread writes the first six messages of a poll, a backlog above 64,
and the rest at the poll's end. So a small city starts no writer, and a shortage of CPUs still lengthens the round. Nothing changed in the sans-I/O code or the simulator.
`frame_round` now ends when the last frame is queued; `gateway_to_client` has the rest, with a p99 of 1 ms.

The short festival at 630ad597 with the first version of the writers, alternating, with seeds 9701 and 9702. The second row also has 1,100 sessions per thread instead of 640, which matters only after the kill.

| Variant | Worst class p99, ms | Moves' p99 | Round p50; p99 | Stall of the kill; of the others | Gateways, µs per player-second | MiB |
|---|---|---|---|---|---|---|
| No writers | 66.9, 64.9 | 64.9, 63.0 | 15.7, 15.0; 30, 29 | 309, 306; 158, 154 | 1,062, 1,051 | 649, 650 |
| **Three writers** | 63.6, 62.9 | 62.0, 61.4 | 11.6, 11.6; 20, 20 | 208, 195; 123, 106 | 1,088, 1,090 | 656, 663 |
| The same with huge pages in every process | 63.8, 63.1 | 62.3, 61.7 | 10.6, 11.1; 21, 19 | 208, 210; 131, 118 | 1,038, 1,066 | 962, 948 |

The guess was that encryption and `send` were two thirds of a round. They were less than half, so the round is now bound by the encoder, at about 20 µs per frame.

## Stalls

**A killed gateway.** The survivor sends 500 first frames with 15 MB in two or three rounds. Without writers those rounds took 29 to 53 ms each, and the following ones 23 to 34.
It also started a thread for its 1,000 sessions, which gave half of them another first frame. The cells of the later sessions were requested only after the first of those rounds, so a gateway now
sends its subscriptions before a round. Skipping the account lookup on one shard was tried and reverted: it set a character before the gateway knew the districts.

**A paused node.** On a busy machine, the successors' catch-up steps caused seven rounds in a row on each gateway, which delayed the next slot's round by 13 and 24 ms.
Rounds for late steps now get 30% of a slot, and further steps coalesce. The timeout of about 310 ms is most of that stall.

## Smaller changes

The first four were switched together in the short festival, with a paused node and two seeds. **These runs show no gain,** so the changes rest on the traces.

| | Moves' p99, ms | Stall of the pause | Stall of the kill |
|---|---|---|---|
| Without | 61.9, 62.4 | 389, 397 | 318, 216 |
| With | 70.4, 61.8 | 431, 380 | 187, 237 |

The run with 70.4 ms directly followed the build, had 10% more CPU time in every role, and failed with 117 ms for one class.

| Change | Evidence |
|---|---|
| Subscriptions before a round; the limit on late rounds | See above. |
| Frames without tile updates first | Computed: 0.8 ms of the p99 |
| An early round only after 2 ms without a step | With 3,000 players, 0.9 early rounds per slot took 10% of the rounds' time for 4% of the frames. The p99 of `frame_wait` there was 19 to 20 ms before, and 10 after all changes. |
| Rounds ordered by the objects near a character, not by the size of its view | Not timed alone |
| A notice skips the other sessions without loading them | A notice took 0.8 ms among 1,000 sessions. Not timed afterwards. |
| A further thread needs CPUs for its writers, unless a thread exceeds 85% of a CPU | `four_cores_2x` for 20 s had 135 ms with a second thread and huge pages, and 100 without either, on different machines and commits. |
| A mass login starts a thread at 660 sessions | On separate machines with 1,000 sessions per gateway, the second thread started only under load. Not timed afterwards. |

## Results

Commits 25088efa and d2724bdc ran `festival.toml` alternately, with seeds 9711 to 9713. All six runs pass. Times are in ms.

| Measure | 25088efa | d2724bdc |
|---|---|---|
| Observer p99, steady, worst class | 66.6, 62.1, 62.3 | **66.6, 66.0, 67.5** |
| The same for `remote_pay` | 63.5, 62.1, 62.3 | 66.6, 66.0, 67.5 |
| The same for moves | 62.8, 60.5, 61.2 | 61.6, 62.2, 62.3 |
| The same for buy, give, trade and door | 59.4 to 64.5 | 60.2 to 62.0 |
| Worst class over all samples | 69.2, 62.1, 66.3 | 67.0, 66.7, 70.3 |
| Servers' cores | 2.45, 2.31, 2.35 | 1.84, 1.96, 1.94 |
| `frame_round` p50; p99 | 6.9, 6.9, 6.6; 13, 13, 12 | 11.1, 11.6, 12.1; 19, 19, 20 |
| Stall of a killed gateway | 243, 200, 182 | 202, 297, 211 |
| Stall of unaffected players | 153, 112, 123 | 108, 139, 121 |
| Stall of a paused node | 360, 373, 325 | **412, 382, 382** |
| Mean downlink in the plaza, kB/s | 32 | **50** |

**The worst class is still 4 to 5 ms slower, and a paused node's stall about 30 ms longer.** The worst class is `remote_pay`, which only players outside the crowd send. Their frames end
each round. The short festival has too few of those samples to count the class, so it hid that. The crowd's classes are no slower than its moves.

The other scenarios ran only at d2724bdc:

| Scenario; seeds | Observer p99, ms | Servers; gateways, µs per player-second | Also |
|---|---|---|---|
| `one_shard_3x`; 9711, 9713 | 70.9, 69.7 | 2,059, 1,885; 1,339, 1,224 | Both pass. No thread started. |
| `four_cores_2x`; 9711 to 9713 | 114, 101, 320 | 1,486, 1,342, 1,755; 1,075, 963, 1,299 | All fail. The last started a thread, and had a view completeness of 0.96. |
| `plaza_5000`; 9712 | 194, invalid | 2,657; 2,171 | The thread counts changed 6 times. The completeness was 0.975, and the bots' decode lag 375 ms. |

The plaza saturates the machine during each round. Short runs had 110 ms with huge pages and no further thread, and 482 and 568 ms on a host that withheld CPU time, where every gateway started one.
Whether a thread's start causes those collapses or only accompanies them is not known. [At a small size](overloaded-views.md#changes-of-the-thread-count), forced threads lowered the completeness by delaying frames.

## What remains

With 3,000 players a client costs 61 to 67 µs per slot, against a floor of 36. The gateway's own code is 44% of that, the kernel 31%, and OpenSSL about 11%. No function of the gateway exceeds 3.2%.
The required 1,500 µs would leave a gateway 39 µs. See also the [review of the redesign](redesign-review.md).

| Idea | State |
|---|---|
| Huge pages | In one pair with 3,000 players, 1,279 against 1,389 µs, for 630 MiB more. All three four-core runs with them collapsed to over 800 ms, so they stay off. |
| `SCHED_BATCH` for the writers | Ran only in those collapsed runs. |
| Fewer bytes | A crowd's frame has about 780 bytes of NPC tiles, 690 of player tiles and 350 of near rows. Positions predicted from the velocity would need a change in every decoder. |
| Waking the feed during the leader's pass over a slot's batches | Not built. The timeline suggests 0.7 ms. |
| The players outside a crowd before the crowd's tile updates | Not built. It would trade the crowd's p99 for that of `remote_pay`. |

[Action notices](action-notices.md) stay off: they cost 10% more CPU, and the limit is already missed.
