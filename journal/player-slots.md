# Several characters per user, and a cap on players

## Problem

An account was one character, so a community gave each player three accounts, and a ban covered one of them. Nothing limited the
number of players. Both limits span shards: a login is a transaction of the character's owner, in any district, and only shard 0 sees every account.

Only the chosen designs were built. The others were rejected by reasoning, so they have no numbers.

## Who counts the online players

| Option | Verdict |
|---|---|
| Gateways report their sessions to shard 0 | A character stays online for 45 s without a connection, and a killed gateway reports nothing. The count would be a guess. |
| Shard 0 counts in memory, and a new leader asks every shard | It needs no record. But a login that the old leader has admitted may commit after the census, so every shard and node would have to fence old admissions. One stopped district would block all logins after a failover. |
| Leases that expire | Safety would depend on clocks. |
| **Saved slots with tickets** | Chosen. "The character has been offline at ticket T" stays true for good, so its report may be lost, repeated, late or from a deposed leader. It needs no outbox entry. |

The cost is one record per poll of the leader, for all logins in it. The leader answers twice: at once with the character, and with the ticket after the commit.
The gateway subscribes in between. The login epoch could not serve as the ticket, because the gateway knows it only after that subscription.

A query of every slot, in slices, repairs lost reports, unused tickets and restored cuts by one mechanism.

1,000 first logins at once, until the last welcome, in three alternating runs. Three replicas, a node, a gateway and the TypeScript clients shared two CPUs
of a busy machine, so these figures compare the variants, and say nothing about capacity.

| World | Time, ms |
|---|---|
| No limit | 1,988; 1,815; 1,667 |
| `max_player_count` with free slots | 1,853; 1,732; 1,655 |
| The same, and a trivial `before_login` | 2,012; 1,807; 1,789 |

## The queue

The queue is not in the log: 50,000 waiting logins would write a record for each arrival and each departure. An entry has an arrival number, which the
gateway repeats to a new leader, and which the client carries, signed, to another gateway. A leader that finds the city full grants nothing for 5 s.
A release is saved together with the next grant, so "full" is a reliable sign of a queue, and no flag is needed.

Positions are pulled. Pushing them would cost the whole queue per admission. A ranked tree answers in logarithmic time, and the refresh interval grows
with the position, from 1 to 10 s. A queued connection has no session, since a gateway visits every joining session at each feed update.

## Where a ban is saved

| Option | Verdict |
|---|---|
| A user record on shard 0 | The bans of all earlier releases are in characters, and the restore's rules for later bans read them there. Both would need a migration. |
| The gateway also follows the user's first character | Each session would link its gateway to one more district, and fail with it. |
| **The first character sends copies** | Chosen. A login reads only its own character, and an existing account is a user without any conversion. A new character logs in only after its first copy, which closes the race between a creation and a ban. |

The list of characters is the gapless sequence of their unique keys. A creation claims the next number, so it is a compare-and-set on the list that the gateway has counted.

## Deletion

Destroying a character would burn or strand its goods, leave dangling owners in vehicles and listings, and let a thief destroy evidence. A deletion is therefore a flag.
Without the cooldown, a loop of create, pay and delete would mint the starting cash without limit.

## A new cap

An edit that first set `max_player_count` admitted too many for 2 s: the allocator granted at once, and dropped the first report while it loaded its slots. It now keeps
early reports, and grants nothing until each shard has ended a list of its online characters.

That state was not saved at first, so a leader change during the count lifted it: a scripted test had 6 players at a cap of 5.

| Option | Verdict |
|---|---|
| Count again in each leadership | A stopped district would block all logins after a failover. |
| The same, with a timeout | Safety would depend on clocks. |
| Save a flag | A flag from an earlier cap stays set if a leader fails before it clears it. |
| **Save the counted definition version** | Chosen. It is the ticket of the slot with id 0, so the formats and the apply rules are unchanged. It costs a record per definition change. A leader that inherits a later version counts again. |

That leader awaits the ends of two lists from each shard, since the start of the first may have gone to its predecessor.

## Delayed requests

After a stall, the requests of an abandoned login gave its user a position that it had used, or registered an erased account. A request has no time, so the leader drops those of a
gateway that has sent no probe for 1 s, until 250 ms after its next one. Gateways repeat the requests of clients that are still there. A shorter stall is not covered.
