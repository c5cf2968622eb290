# A leader commits first, and logins are sent once

## Problem

With release 0.6.0, 10,000 simultaneous logins had a p99 of 17 to 22 s, and a city of 30,000 collapsed without a fault. Each leader's apply
thread was saturated while its followers were idle, so the leaders were busy with requests and not with the log.

| Cause | Evidence, from single runs of 82638e3d with counters |
|---|---|
| The replica drained the gateways' mailbox before every other message, including Raft's. | A collapsed leader made 0 to 10 polls per second instead of hundreds. |
| Each waiting login repeated its `AccountRequest` every 100 ms. | 3,000 logins made 334,248 requests, of which 97.5% were repetitions. |
| Since 11baffbd, a user without a row waited for two commits, which those repetitions starved. | The p99 of `login_collapse` was 18.3 s, against 3.3 s at 5ae1184b. |
| Each request looked up all 99 character keys of its account. | 6.3 instead of 2.6 µs |

Throwaway patches had confirmed the causes, each alone, in `login_collapse`:

| Patch | p99, s | Handled requests |
|---|---|---|
| None | 20.0 | 334,248 |
| Stop the lookup at the first gap | 16.5 | 187,529 |
| Drop all but 128 repeatable requests per poll | 6.9 | 6,845 |
| Repeat every 900 ms | 6.2 | 10,645 |
| Answer without a row, as 0.5.0 did | 5.2 | 7,682 |
| That, and the shorter lookup | 2.8 | 5,200 |

None was kept. A gap in the numbers is legal, dropping needs repetitions, a longer interval only moves the threshold, and a login without a row
can miss a ban.

## Design

- **A queue per connection.** Apply serves it after Raft and the committed entries, one request per connection in turn. It gets 1 ms per cycle,
  and during a backlog a third of the time. Only queries wait between leaders; the order of their other messages matters.
- **Components are polled** at their deadline, or after an event that concerns them. The events of Raft and the disk cause no such poll.
- **The leader keeps an `AccountRequest`,** and the gateway has a window. The repetitions had also proved that the client was still there,
  so that a late request can't register an erased account. That rule stays: a request that is over 1 s old has no effect, but now gets
  `must_repeat`. That is one more request per commit at most.
- **Rows are written by a background pass** of the leader, which serves generation, import and upgrade alike.
- **Barriers, field reservations, chunks, placements, fences and location queries** use `RequestTracker`. World fields have no answer, so they
  are sent on a change and then with a backoff. The heartbeat of events, the restrictions and the reports of the definition and the pool stay
  periodic: each is state whose rate depends on no delay. Slot queries stay a sweep, but omit the characters that a shard lists as online.

## What each change gained

Together, on an idle machine with 8 CPUs per run and seeds 9401 to 9403:

| Scenario | 82638e3d | 11faf448 |
|---|---|---|
| `login_collapse`: login p99, s | 12.9, 19.0, 18.3 | 4.2, 4.1, 4.3 |
| With a half and a quarter of the quota | Not run there | All six pass. From 3 s after the limit, logins take 1.06 s, and the longest stall is 68 to 74 ms. |

For the single changes, the machine had a load of 20 to over 70 on 32 CPUs. `limit_cpu` then gives a replica less than its quota, so **only the counts are
comparable**; the latencies are all the runs, in order. The requests are the mean over the 22 s of `login_collapse`.

| Commit | Change | `AccountRequest`s per s | Login p99, s |
|---|---|---|---|
| 82638e3d | | Not counted; about 15,000 above | 20.1; no sample |
| b682915e | Commit first, and one lookup | 20,058; 5,044 | Never; 18.5 |
| e7cb41f9 | Sent once, and one commit without a row | 351; 448 | 16.3; 20.1 |
| 555b5f3b | Rows in the background | 236; 335; 236 | 4.9; 14.5; 6.8 |
| a5c541fd | With the other requests sent once, and one mirror per gateway | 235; 236; 537; 260 | 6.4; 5.6; 20.4; 10.2 |

236 per second are 1.7 per login, since a redirected client asks again. In the run of 5.6 s, the leader used under half of its quota. Committing
first gains nothing alone, because the queue then fills with repetitions.

`node bench/features/logins.js` measures the leader's apply thread, in µs per login. These are single runs, the first two with 1,000 logins:

| Users | 82638e3d | e7cb41f9 | 555b5f3b, with 2,000 |
|---|---|---|---|
| New accounts | 237 | 187 | 107 |
| The same users again | 77 | 50 | 46 |
| At once after their import, without rows | 127 | 67 | 63 |
| 5 s after their import; only the last column has rows | 134 | 101 | 41 |

A launch is therefore **not as cheap as a return**: it costs a round trip, a commit, and packing and unpacking the character.
Later runs with 2,000 logins on busy CPUs gave 1.4 to 2.9 times the apply thread's time, and 1.1 to 1.8 times the p99, also in warm processes. In a profile, applying entries took 50 µs per launch and 22 per return.
Two changes would remove most of that, and were not built: leaving a newly registered character unpacked for a while, and letting the index that a gateway knew before a client's handshake replace the round trip.

`SlowedLeaderTest` counts what reaches the leader of shard 0 per second, while each of its operations costs 1 ms:

| State | Total | Target queries | Actions | Location queries |
|---|---|---|---|---|
| Not slowed | 449 | 24 | 24 | 16 |
| With this entry's changes, except the location queries; half of the payments were local | 3,365 | 2,284 | 417 | 22 |
| With the nodes' and gateways' requests sent once | 496 | 31 | 71 | 115 |
| With the location queries sent once | 418 | | | |

These are all runs of 10,000 simultaneous logins on the same separate machines, whose steal varied between 3 and 22%:

| Commit | Gateways | Login p99, s |
|---|---|---|
| 82638e3d | A mirror per thread | 8.9 |
| 07e202c4 | A mirror per thread | 6.6 |
| With one mirror | 8 workers, which waited 18 cores for a CPU | 10.4 |
| 91a09e57 | 4 workers | **3.3** |

Only the last meets the 5 s. A login takes about ten round trips through its gateway, under two windows: 128 requests, and 64 unanswered
cells. So the gateways' delay probably decides the tail; wider windows were not tried.

## What failed, or was left out

| Option | Result |
|---|---|
| A budget of at most 20 ms, with a clock read after each round | In the simulator's overloaded leader, whose cycle takes far longer, the requests starved: inputs waited 4.8 to 5.1 s instead of 3.0 to 3.8. The limit is now 100 ms, and a slice has 32 requests. |
| A deadline for each component | Not built. All polls together were 9.7% of a leader's samples with 800 players, and about half of that was sending. |
| One record for many rows, or rows in `CreateWorld` | Not built. A login without a row costs about 20 µs more, and Raft already batches the entries. Either needs a new rules version, and changes of both oracles. |
| The variants of `login_collapse` as a test of 0.6.0 | Once the limit ends, 0.6.0 recovers too: it passed the variant with half of the quota in its one run. |

## What remains

`LeaderWorkTest` showed that shard 0 got a lookup for each action on a distant character, because ids name it. With 24 players per shard, its work
per player and second was 8, 14 and 20 with 2, 4 and 8 shards, while the mean of all leaders was 8, 12 and 13. Since d35eef68, leaders cache
the shards of distant targets. Each linked shard still costs a leader about 22 messages per second, and each gateway about 28.

Several simulator tests passed only with their own random stream. With 12 shifted streams before these changes, `PeakFailureTest.DestroyedGateway`
failed 5 times, `LocalMinimumTest.LeadersLeaveACutLink` 3 times, and the test of the notices' clock rate 6 of 24 times.
