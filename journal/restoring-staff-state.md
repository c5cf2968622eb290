# Bans, pending operations and cursors in a restore

## Later bans

A ban is in the character, so `restore --at` undid it along with the damage that it was for.

| Option | Result |
|---|---|
| Only print them | A warning is no fix |
| Send the console's later ban operations again | Misses other staff tools and backups without that database, and the player can log in before they apply |
| **Replay the backup to its end, and patch the characters in the restored state** | Holds from the first login. It costs a second replay, done first so that memory does not double. |

An account that is newer than the cut gets its character from a `ClaimKey` record. Only restrictions carry
over, as with revoked members. `--lift-later-bans` is for a moderator who has banned everybody.

## Pending operations

Ten clients minted in a loop during four kinds of backup. I suspected the merge of continuous files, but
only `--no-history` failed: 92 `OK` and 5 `PENDING` for good, with 97 applied. Their outcomes preceded the
file's state, and the console had not read them yet. Any gap in the history does the same without a restore.

- The backup waits, up to 10 s, for the console to finish the operations that it had when the states were
  read. The same run then gave 108 `OK`, with 108 applied.
- A command that has left the state's messages, while the history up to that index has no outcome, becomes
  `UNKNOWN`. A timeout would have been wrong for a command that waits for a district.

## Cursors

A restored history reused the sequences after its cut, so a reader of `/api/events` whose cursor was past
the cut skipped that many new entries. Sequences now continue from the time in microseconds, which
exceeds any that the old city used and is still exact in JavaScript.

## Lost records

After `--force-recovery` on an old disk, the log has other entries at indexes that a reader has applied.
The stream has no terms. A reader now asks for its last entry again on each connection, and after a restart
compares the time of the record at its cursor. It can't tell if that entry is trimmed, or if the restart's
checkpoint is exactly at the cursor, or if the new entry there is one of Raft itself.
