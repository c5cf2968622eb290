# One row for each user

## Problem

[The first design](player-slots.md) spread a user over shard 0's keys, its first character, copies of that character's access,
the slots and a gateway's mirror. Independent model testers wrote over 30 scripts in which a rule was checked in one of these
and applied in another: a confirmed ban missed a character, two deletions removed the last one, and an order went to a deleted one.
[The manual](../docs/internals/users.md) describes the result.

Only the chosen designs were built. The others were rejected by reasoning, so they have no numbers.

## Who decides

| Option | Verdict |
|---|---|
| A user object in shard 0, which nodes change | Messages, restores and oracles would work unchanged. But the leader registers characters and grants slots, so two parties would still decide, and a creation would need a node. |
| Commutative commands with times, merged everywhere | An unban would win or lose by the clocks of two shards. |
| A row only from the second character on | It keeps bans independent of shard 0 for most users. But every rule would exist twice, with a handover between the two. |
| **A row in shard 0's state, which its leader replaces by compare-and-set** | Chosen. The apply rule knows no game rule, so rules can change without a new rules version. |

## How a command reaches the row

A request between leaders would need its own deduplication, order and dependency tracking for restores. A message has all three.
So a command is a message to an id that no object has, which shard 0 keeps. The record that changes the row also writes the result
into the message, and a later one sends it on. The console's search for running commands and a restore's consistent cut needed no change.

## How a copy reaches a character

Messages from the log itself would need ids and a sender. The leader instead repeats a query until the character reports the
version, as for slots. A lost query, a failover and a restore are then one case. The price is that no outbox orders the copy
with the row, so a restore compares the two.

A version is at least the wall time. That orders nothing; it only keeps a forced recovery from reusing a version for other contents.

## Migration

A scan at the upgrade would unpack every dormant character of every shard, and imports would still need a second path. The leader
instead completes a row when it first needs it. That is safe because no new transaction changes a character's ban or deletion without a row.

That alone lost a promise once per user: a further character that had played before could no longer log in while the first one's district
was down. So each leader also visits the account keys once, and completes the rows that need no wake.

## Costs

- Bans, unbans, the allowlist and `undelete` wait while shard 0 is down. `kick` does not, and nobody can log in then.
- A stored user's row needs the districts of all of its characters once, and one record.
- In a world with several characters per user, each new leader of shard 0 lists the account keys in one step, 2 s after its start. Not measured.
- A new user's first login takes one more round trip to shard 0.
- Shard 0 keeps a row in memory for each user that has logged in. Its size was not measured.
