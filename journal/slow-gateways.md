# Leaving a slow or silent gateway

"VM" is an idle cloud machine with 4 vCPUs for all servers and 4 for the bots. "Shared" is a 32-core
machine that also ran builds and other scenarios; its times are hints. All runs have festival load.

## Problem

From 3 s after one of two gateways turned slow, the observer p99 was 161-166 ms with 50 ms of delay,
164-179 with 5% loss and 574-697 with a quarter of the CPU. Clients left only a gateway whose timer was
70 ms late, a quarter of them every 1.5 s. A paused gateway stalled its clients for over 500 ms. And
the same timeout made slow readers switch, and caused 10,000 switches in an overloaded plaza.

## Who measures

| Option | Consequence |
|---|---|
| The client times both connections (reasoned about) | At 5% loss it sees 3 lost frames in 3 s, and none on its idle standby. Its own queue looks like a slow gateway. |
| The leader compares reports and orders the move (reasoned about) | Needs a working leader, and knows nothing of a client's own path. It is used for reporting only. |
| **Each gateway publishes its delay, and the client compares two** | One number per message and one per acknowledgement. The statistics are written once, not in each client library. |

The active gateway's recent minimum is compared with the standby's recent maximum. A slow leader raises
both, at slightly different times, and so moves nobody.

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| Count the current log silence as jitter | The timeout grew as fast as the silence: 2.4 s to leave a partitioned gateway | Only a silence that has ended counts |
| Clients may return after 10 s | An unloaded lossy gateway looks healthy; in the test 10 of 40 returned and left again | Losses of standby pings prolong the hold |
| Margin of half the standby's delay | 2 of 80 moved between two equally starved gateways | Three quarters |
| Timeout of twice the longest gap | A starved gateway with 1,000 clients polled every 0.4 to 1.4 s, so it updated its delay slowly, and never timed out. The last client left after 2.9 s. | At most 400 ms, unless the standby is late too. Then about 2 s. |
| A gateway above 70% CPU lets an eighth leave per second | The likely cause of the first VM figures below; not traced there | Only if its probes and timers are on time, or above 90% |
| Probes' tail in full | A leader with 5% loss and 200 ms retransmissions caused 127 to 194 switches of 80 clients in 3 of 8 seeds | Capping a stall at 30 ms alone did not help. A standby now also shows such a stall in its maximum. In 5 of 20 seeds one gateway's clients still move once, at the onset. |

## Slow gateway: observer p99 from 3 s after the onset, ms

| Version | Machine | Delay | Loss | Steal |
|---|---|---|---|---|
| Before | VM | 205, 185, 175 | 181, 174, 190 | 1,098, 600, 680 |
| First version (just before 4a6f8c0), with that hour's other speed work | VM | 149, 104, 77 | 295, 253, 149 | 1,285, 150, 537 |
| The same rules, with cheaper rows and sockets | VM | 71, 80, 86 | 106, 80, 101 | 95, 80, 1,685 |
| **f8981d4**, with the last three changes above and 10 more minutes of other work | VM | 68, 64, 64 | 64, 66, 65 | 64, 74, 72 |

The last two rows alternated. The steady p99 of the last was 64, 66 and 65, so all nine figures are
within 10 ms of it. Those runs violated P23; a repeat showed a defect of the views that b2c11d9 has fixed.
Before they have left, a starved gateway's clients still stall for up to 1.5 to 2.1 s.

## Slow readers and overload

A short heartbeat of the standby overtook the frame that a slow link was still carrying. The answer is now
padded to a frame's size, and the active gateway gets as long again as it took. `slow_clients` without
its fault had 3 switches before and 0 after, in one run each; frames had also become smaller.

The wait also grows with the standby's own delay. 3,000 players on the shared machine, so overloaded that
the view completeness was 0.24, made 398 switches, moves to their areas included.

## Stalls: the goals are missed

The timeout is 290 ms. A first try of 250 ms took one slot plus one 200 ms retransmission for a failure: 13
lossy clients made 10 switches in the simulation.

A trace of a kill with 511 clients, in ms after the first activation (shared):

| Time | Event |
|---|---|
| 0-40 | Activations are read, and characters subscribed |
| 40-100 | Snapshots of 12,000 objects arrive |
| 15-150 | Eight rounds of 64 first frames: 5 to 14 ms each, against 4.5 ms on an empty gateway |

The roofline is up to 50 ms since the last frame, 36 ms for 511 first frames at 70 µs, and three round
trips with the snapshots: about 110 ms for a kill, and 350 ms for a pause.

| Design | Kill: longest stall, ms (shared) | Of the other gateway's players | Longest of kill, pause and partition (VM) |
|---|---|---|---|
| 64 first frames per round | 237, 249, 265; later 272, 247, 255 | 123-137 | 715, 475, 580 |
| 256 per round | 283, 193, 209 | 113-187 | 602, 657, 623; 621, 598, 546 |
| All in the next step's round (69086fd, reverted) | 193, 172, 194 | 109-137 | 576, 592, 590 |
| **Up to 512, once half of the joining sessions are ready** | 199, 183, 190 | 119-132 | |

The third makes every single login and planned move wait for the next step. Before this work the last
column was 700, 669 and 687. It is probably the partition, which in that scenario hits a gateway with about 800
clients. Not built: a standby that mirrors its clients' cells in advance, which would save the snapshots
and double the feed.

## One account could make a gateway look slow

The samples of clients' links were limited per connection, but one token opens any number of standbys.
A hundred that acknowledged a slot late outvoted the other clients in the median, and the gateway set
`is_slow`. The limits now hold per account. Ignoring standbys was no option: a gateway without active
clients has only their samples to tell that its links still lose packets.
