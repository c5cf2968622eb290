# World files

## Problem

A world was generated by C++ and fixed by its first log record. A community needs to write its own,
edit it while players are online, and never lose or duplicate saved objects by doing so, also with
several shards, two concurrent applies, or a crash in the middle.

## Creating placements exactly once

The options were reasoned about, not timed.

| Option | Objection |
|---|---|
| Reconcile: make the objects equal to the files | Resets a shop's stock and a vehicle's position at every save. |
| Use the object's unique key as the placement's identity | An object has one key, which a plate needs; and deleting the object frees the key, so it would come back. |
| Each shard creates the placements of its district | Unique keys live in shard 0, so a keyed placement would take two records in two logs. Editing a position across a border would create the object again, unless every shard knows every key. |
| Shard 0 creates all, and records their keys in the same record (chosen) | New objects make one trip to their district. |

The record is accepted only at the current version plus 1, and the list of created keys is part of
the definition. So a retry or a concurrent apply is rejected as stale, plans again, and finds the
keys. The other shards accept any higher version, which lets one record repair any number of missed
ones. With "plus 1" everywhere, the tool would have had to replay versions that it no longer has.

A first draft of the update loop planned again after each accepted change until nothing was left.
Two applies with different files would then overwrite each other forever, so it now stops after its
own last change.

An edit of a created placement does nothing, which looks like a bug unless it is said. The
definition keeps a CRC-32 of each placement's table, and the next apply names the edited ones.

`init` formats the replicas with the definition but without placements. Otherwise whoever edits the
starter before the first `up` would get the starter's objects as well as their own.

`tick_hz` can't change: slots, velocities and the clock of every running process are in steps.

## Reading the files

The scenario reader stops at the first error, and takes each table's keys as a list. `validate` should
list every mistake, and the valid keys of a placement depend on its kind. So `Section` records a bad
value, treats it as absent, and takes the keys that were asked for as the known ones; those are also
the candidates for "did you mean". After an unknown type it accepts the table's other keys, or one
typo would give five messages.

Of 134 re-saved variants of four starter files and `cluster.toml` (CRLF, byte order mark, tabs, other
quotes and so on), none was misread. 25 were refused with their cause: a lone CR, a no-break space, a
Markdown fence, numbers in quotes, `"SHOP"`, an empty file.

`up` polls the sizes and modification times every 100 ms, and applies only after two equal polls. A
placement from a half-written file would be permanent.

## What clients receive

Copying the filtered definition into a welcome and encoding it, 1,000 times on one core:

| World | Bytes per login | Time for 1,000 logins |
|---|---|---|
| No buildings and no content, as in the festival | 64 | 0.3 ms |
| The starter's content | 426 | 0.3 ms |
| With 330 buildings, about the generated city | 9,666 | 31 ms |
| With 5,000 buildings | 140,429 | 450 ms |

That did not justify an opt-in. A world with thousands of buildings should encode the definition
once and share the bytes; that is not built. The version is left out of the filtered definition, so
saving a script sends clients nothing.

## Edits that duplicate or strand

Renaming `[placements.vault]` created a second vault with its money, because the key is a placement's
only identity. Removing an instance left its offline players in a space that no script could name.

| How to recognize a rename | Flaw |
|---|---|
| An equal digest | Misses a rename together with any other edit, and two equal accounts are ambiguous |
| A new placement with money or items while a key is missing | Misses a vehicle, and a type whose `on_create` mints |
| Compare only with the previous save | Misses a cut and a paste in two saves |
| Refuse any new key while a created key is missing without a declaration | One more line after each removal |

Chosen: the last, since it can't guess wrong. The declaration is saved as digest 0, so the line can be
deleted again and the stored format is unchanged.

For instances, `apply` can't know that one is empty: dormant groups of every shard would have to be
scanned, and a player could enter meanwhile. Moving characters to a spawn point at login would still
strand the containers. Keeping an unused instance costs two lines, so removal is refused.
