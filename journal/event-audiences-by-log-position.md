# Log positions order an event against a membership

**Problem.** A gateway [needed proof of an audience](event-audiences-need-proof.md), but had only the memberships of consecutive frames, the
world time of each join, and two numbers that the client carried. That leaked chat after a [failover](bugs/channel-event-from-before-the-join.md)
and to a [modified client](bugs/forged-join-time.md), and [raised the gap flag without a fault](bugs/gap-flag-instead-of-chat.md).

**Invariant.** An event that was saved before a change of membership began precedes that change, and one that begins after the change is
saved follows it. Within one shard, the log's order holds. Where no position proves either, the client gets the flag.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| What orders a change against another shard's event? | World clocks | They differ by a link's latency after every failover, and by the whole of an outage. |
| | Vector clocks alone | Two records within one transit are unordered, and a client can see them in order if the shards are further apart than their replicas. That leaves a leak, a silent loss or a flag without a fault. |
| | A marker that every shard saves after the change | A player who chats just after its confirmed join precedes the marker. |
| | Holding the batch in the leader | It stalls the whole partition for every join, and for a timeout when another district stops. |
| | A barrier in every shard before the change's transaction | Chosen. One of two unconnected operations must wait for the other's shard, and changes are the rarer ones. Vector clocks cover a shard that is unreachable. |
| Where is the history of memberships? | In the character | The node that writes it doesn't know the index of its own record. |
| | In the city stream, with the latest barriers in the character | Chosen. The stream has the exact position, also of a borrower's change, and the character's copy outlasts the stream. |
| What does the gateway sign? | All resume positions | A rotation of `token_secret` would then cost every client its events. A cursor is no evidence: an event is decided alike from any position. |
| | Only the index by which a change without a barrier was saved | Chosen. It uses four keys of `event_positions`, so the client libraries of 0.5.0 work unchanged. |

A barrier is a record, not a leader's applied index, because a deposed leader would report too low an index. It is no dependency for a forced
recovery: event indexes include the count of recoveries, so a lost barrier still precedes every later event. A restore erases the saved
barriers, since its cut may precede them and its shards may differ.

## Results

`EventAudienceTest` ran seeds from 2000, each on 1, 2 or 4 simulated shards. No run had a leak or a silent loss.

| Conditions | Seeds | Delivered | Flag instead |
|---|---|---|---|
| No fault: fast links, 60 to 200 ms between all hosts, the same between districts, and steps of the wall clocks | 4 × 150 | 47,716 | 0 |
| Outages of whole shards and gateways, without and with those round trips and steps | 2 × 170 | 43,242 | 11 |

The design had missed that a wait changes the order of handlers. An independent model tester found eight regressions in half an hour:
[reordered changes](bugs/barrier-wait-reordered-memberships.md), [a starved command](bugs/loans-starved-staff-membership.md),
[a cancelled hit](bugs/barrier-wait-cancelled-hit.md), [long waits](bugs/barrier-rounds-delayed-input.md) and
[a false gap](bugs/old-join-raised-gap-at-login.md).

## Costs and remaining limits

- With several shards, a transaction that changes a membership runs twice, and waits for one commit in every shard. While a shard stops, it
  waits up to 0.7 s, or 3 s if the two leaders had no link or its disks hang. Later writers of that character wait too.
- Each record with a channel or area event has one index per shard, and so does each character that has changed a membership.
- A change while the event's shard is unreachable raises the flag for that shard's concurrent chat, because nothing orders the two.
- World times still order a move against another shard's area event within one transit, where a barrier for every step is unaffordable.
