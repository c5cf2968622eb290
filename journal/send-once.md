# Requests that are sent once

[Requests to a leader](../docs/internals/requests.md) describes the design. This entry covers the requests of nodes, the gateways' inputs, and the objects that leave a shard.

## Problem

With 30,000 players on six shards, release 0.6.0 collapsed without a fault: every leader used 90% of a core while its followers idled. An instrumented build of 82638e3d found two loops
besides that of the logins. Each figure is a single run on 8 shared CPUs.

| Loop | Mechanism | Evidence |
|---|---|---|
| Actions | Each waiting action repeated its `TargetRequest` every 10 ms, and each request caused about two queries and a resolution between leaders. The node backed off only if its own log was late. | One slow shard raised the requests from 3,400 to 15,500 per second, and they stayed at 7,000 to 14,000 afterwards. Even under steady load, 58% were repetitions. |
| Outbox | Each gateway probe scanned the outbox on the apply thread, and each gateway thread polled every sealed root in its cells every 150 ms. | A probe took 25 µs with an empty outbox, and 785 µs with 1,091 groups. Eight threads sent 17,700 `LocateRequest`s per second after 13 s, and the healthy neighbour of a paused shard stopped committing. |

Throwaway patches confirmed the causes, but one patch only moved the threshold:

| Patch, alone | Longest stall of the action loop, s | Leader changes |
|---|---|---|
| None | 25.2 | 16 |
| No search of all shards for a stalled shard's holders | 16.2 | 10 |
| Repeat after a quarter of the request's age | 7.8 | 7 |
| Drop all but 128 requests per poll | 7.6 | 11 |
| Double the interval from 30 ms to 1 s | 5.1; in the harder `target_collapse`, 16.8 without recovery | 0 |

In the outbox loop, probes without the scan left 30,000 requests per second, and backoff alone left probes of 340 to 480 µs. Only both together restored the neighbour's 60 entries per second.

## Options for target requests

The repetition did more than cover losses. It also renewed refused orders, followed targets in transit, kept the oldest request first in line for a loan, and timed the probes.
The first three options were rejected by reading the code, and not built.

| Option | Verdict |
|---|---|
| Backoff alone | It stays an open loop, as the patch shows. Old requests also become the rarest, although the oldest must win each conflict. |
| The leader keeps a request until it succeeds, and repeats the order itself | It needs cancellations across shards, and the actor's present partition. Otherwise it moves groups for requesters that have left. |
| The owner reports each refused order | An obeyed order may still not end the wait: a third party may take the target, or a loan may return unused. Each missed case would cost a timeout. |
| **Each attempt gets a reply, which the leader holds until the target changes** | A held attempt has no effect, so it needs no cancellation. A missed event costs a quarter of the request's age. The hold ends only after the earlier records apply, so the rate follows the commits. |

A hold therefore still ends without a change, after 25 to 500 ms: a long wait makes about two attempts per second, not one in all. An owner keeps the order for a loan for that long too.

At first only the node started a probe of the city, once a blocked request was 200 ms old. A handler fetches its objects serially, each with a new request, so an invoke for 40 characters behind a stopped former district took over 10 s or ended as `UNAVAILABLE` (0.6.0: 2.5 s). Now the leader at which a first attempt ends at an unreachable shard probes at once, and the invoke takes 0.5 to 0.6 s. Probes with every blocked attempt would multiply the requests for a stopped shard by the shard count.

## Gains

These are messages per second to all leaders, over the whole load. "After" has only the changes of this entry, without the cache and without the leader's budget for requests.
Each is a single run on a machine with a load average of 65 to 87 on 32 vCPUs, so **the times of these runs are invalid**, and the counts of 0.6.0's loops depend on them.

| Change | Scenario and count | Before | After |
|---|---|---|---|
| Held attempts | `target_collapse`, 750 actions per second: `TargetRequest`s | 8,973 | 924 |
| The same | Messages between leaders | 17,637 | 2,539 |
| Only the oldest action has a timeout, with backoff | kB of inputs | 871 | 165 |
| One search for a stalled shard's holders | `LocateRequest`s; searches | 891; 0 | 28; 1.3 |
| Trail requests with credits | `TrailRequest`s | 323 | 211 |
| No request before the import | `outbox_collapse`: `LocateRequest`s | 16,009 | 739 |

The index of sealed roots removes the scan from every probe and snapshot, which changes no count; its time was not measured separately. Neither were key requests, changed loans and the move deadline.

The simulator counts exactly. With shard 0 slowed until it commits a tenth of its steps, `SlowedLeaderTest` has these rates per second at its leader, with the request budget and the cache:

| | Normal | Slowed |
|---|---|---|
| `TargetRequest`s; queries from the other leader | 24; 24 | 31; 42 |
| Actions | 24 | 104 |
| All messages and records | 437 | 321 |

Actions still rise, because a timeout resends all of a player's pending ones. That is bounded by 64 per player and second.

## The scenarios

These ran on an idle machine, three at once on 8 CPUs each, with seeds 9401 to 9403. Commit 11faf448 also has [commit first](commit-first.md) and one mirror per gateway.

| Scenario | 0.6.0 | 11faf448 |
|---|---|---|
| `target_collapse`: longest stall, s; leader changes | 9.5, 8.9, 12.4; 10, 10, 9. All fail, with P23. | 8.3, **10.8 (fails)**, 8.3; 2, 6, 4 |
| `outbox_collapse`: the same | 8.3, 10.6, 9.0; 3, 5, 3. **All pass.** | 10.5, 9.5, 9.5; 4, 4, 5. All pass. |
| `target_collapse_half`, `_quarter` | Not run | From 3 s after the limit's end, stalls of 262 to 374 ms. **Five of six violate P23.** |
| `outbox_collapse_half`, `_quarter` | Not run | Likewise 64 to 96 ms. All six pass. |

So `outbox_collapse` does not separate the two versions on that machine, whose CPUs are above its threshold; only the counts do. Its stall includes the pause of 8 s.

A further run of `target_collapse_half`, on busy CPUs, traced the violations of P23. Each of the 155 traced ones was a removal in the first frame after a gateway switch, inside a fault window.
Clients leave a gateway whose shard is silent, although that shard is starved for every gateway. The new gateway presumably lacks or withholds the starved shard's objects, as the protocol describes for an incomplete view.
The checker excuses an absence during a fault, but no removal. Neither it nor the scenarios were changed. [The client now keeps those objects](bugs/switch-removes-withheld-objects.md).

## The cache of locations

Every character's id names shard 0, so each distant payment asked it twice: for the target, and for the route of the message. These are shard 0's rates in `LeaderWorkTest`, with 24 players per shard:

| Shards | Target queries; location queries, without the cache | With it, after 8 s | After 28 s | Work per own player, without; with |
|---|---|---|---|---|
| 4 | 72; 57 | 30; 22 | 28; 22 | 13.9; 10.6 |
| 8 | 171; 129 | 55; 18 | 29; 20 | 20.0; 10.4 |

Each leader's first lookup of a character still starts at shard 0, and a new leader starts with an empty cache.

## What failed, and what stays periodic

- A timeout with its own jitter for each action repeated a lost backlog piecemeal and out of order: a test got 9 of 300 results in 5 s. Only the oldest action has a timeout now.
- Several messages relied on their repetition without saying so: a query or resolution sent while its link was being dialled, and a `LocateReply` for a subscriber that was behind. The first now wait for the dial, and the feed reports the second.
- A node can't tell which shard a request waits for, so it can't choose its window. First attempts share one, and each reply names the next.
- A player's latest move is still repeated every two steps, because its owner times it out. That rate does not depend on the leader's delay.
- The search for a stalled shard's holders repeats once per second, because no feed can report their departure.
- A node still checks each wait every 10 ms, but a check sends nothing while an attempt is unanswered.
- A gateway that is cut off from a root's destination no longer learns from the source that the root was deleted. It keeps the root, like that shard's other objects, until the feed continues.
