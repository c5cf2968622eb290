# An event's audience needs proof, and a timeout is none

[Log positions](event-audiences-by-log-position.md) have since replaced its clocks and counts for memberships.

**Problem.** Release 0.4.0 had five expected failures in event delivery, after several fixes that were each undone
([1](bugs/events-judged-by-outdated-character.md), [2](bugs/removal-drops-waiting-chat.md)). After 2 s a gateway decided by its last known
memberships, so a removed member read a closed channel. A removal or a second teleport within one frame dropped an event without
the gap flag. A sealed player got no announcement.

**Invariant.** A cursor passes an event only with proof that the character was in its audience, with proof that it was not, or with
the gap flag in the same frame. `EventDelivery` has that rule. `MembershipHistory` and `PositionHistory` each answer inside,
outside, pending or unknown.

## Options

Only the chosen options were built. The others were rejected by reading.

| Question | Option | Verdict |
|---|---|---|
| How do announcements avoid a wait of 12 s? | A third stream in the log | It needs a rules version and a change of the relay, and reorders chat and announcements without any fault. |
| | A second index in the city stream's cursor, which overtakes after 2 s | Chosen. Only the gateway changes, and a failover keeps the log's order. |
| What proves that a character was no member? | The memberships of consecutive frames | Unsound. It misses a join and a removal between two frames, and a new gateway has no earlier frame. |
| | The saved time of each removal | Tried in f3be4b6. A world clock lags after an outage. |
| | A saved count of removals | Chosen. An increase that the observed removals don't explain makes the interval unknown. The client carries the count to the next gateway. |
| Does a join's time prove membership? | Always | With a wait of 12 s, a join just after an outage has too early a time, and would reveal the outage's chat. |
| | Within one shard, or for the last 1 s before the join is observed | Chosen. A join during a longer cut costs the flag instead of the chat. |
| How does the gateway find a pose between two frames? | The log names every teleported receiver | The entries grow with the product of a record's teleports and events. |
| | The mirror counts teleports, and the trail decides | Chosen. A jump to another shard also needs the trail, since the mirror counts nothing there before it has subscribed. |

## What the property test found

`EventAudienceTest` ran 600 seeds with faults on the first version, and 4 failed. The design had missed both causes.

| Seeds | Cause | Fix |
|---|---|---|
| 535, 538 | A frame showed a teleport, and the gateway ended before it had read the former district's events. The next gateway searched the route only from that frame's tick. | While a former district is unread, the client carries the last tick before that. |
| 556, 571 | A trail sample from up to 0.25 s after another shard's event counted as proof. A character that had just left lost the event silently, and one that arrived 153 ms later got it. | Every sample of the uncertain interval is a candidate, and only an interval of up to 0.25 s sends on one of them. |

The oracle's first version was too strict in 4 of 200 runs: a character that arrived from another shard 4 to 15 ms after an event got
it, within the documented 0.25 s. With 50 ms allowed, seed 2383 failed at 128 ms, so the oracle now has the documented limit.

Seeds 2000 to 2599 had no other failure on the final version. Of the events that a session had to get, the flag replaced 1,496 without
faults, beside 45,830 deliveries, and 3,550 with faults, beside 71,825. Seven of that workload's 22 actions set a membership.

The audit's first corruption for removals went undetected. Its new rule for overtaking no longer let a later private event prove the
loss, and the session ended before the retention did. Overtaking now excuses a missing event only near a fault.

## An independent attempt to break it

A model that had written none of the code ran 8 clients against the real programs on 1, 2 and 4 shards, with random memberships, teleports,
loans, kills, pauses, cuts and stalled client links. In 8 runs with 7,910 events it found no leak, repeat or silent loss. The flag replaced
36 of 19,153 required deliveries. It never appeared in the three runs without membership changes, or for a player that neither moved nor
changed a membership. Without faults, 126 membership changes at 28 events per second raised it 25 times.

A member that a borrower had removed also got no chat while the loan's return was blocked, across a cut, a leader change, and a restart of
its shard or gateway.

The audit still excused a silent loss if the removal followed within 100 ms, or during a fault. Within one shard, the log's order now decides.

## Costs and remaining limits

- A handler that removes a member and emits to that channel gives the member the flag, since a transaction doesn't order the two.
- A player whose district is down gets channel chat late, and after 12 s the flag, even for a channel that it has not joined.
- The client also carries the time of its latest confirmed join. Without it, a join just after an outage, together with a gateway
  switch, revealed the outage's chat in a directed test; the property test never produced that case. A modified client can forge
  the value, so against it only the world clocks bound a join, as before.
