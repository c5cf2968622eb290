# Idempotency keys across a crash of the console

The rows have since moved [into the log](console-in-the-log.md), which replaces the copies in backups.

## Problem

A web shop calls a script action, gets no answer, and calls again. The goods must arrive once, also
if the console died after sending the action and before answering.

## Options

| Option | Verdict |
|---|---|
| Send the action, then save the key with its result | A crash between the two repeats the action. |
| Save the key, then send; after a crash, report "unknown" | At most once, and the shop has to ask a human. |
| Keep the keys in the world, checked in the script's transaction | Exact, and restored with the world. But it is a new growing table in the state machine or in a 16 KiB state section, for a feature off the tick path. |
| Save the key with the action's sequence, then send (chosen) | Actions are already exactly once per (character, sequence), and their results are kept until acknowledged. The console only has to remember which sequence a key has. |

One row holds the key, the sequence, the action and the staff log's entry, so one synced commit saves
them all. After a restart the rows without a result are the client's backlog. Every command that
changes the world takes this path, and the pages send a key with each dialog.

## Details that matter

- **The result must be saved before it is acknowledged.** The client library queues its next action,
  which carries the acknowledgement, before it reports a result. That is safe only because the socket
  host writes to a player link after the poll. A host that wrote at once would open a window in which
  a crash loses the result, though it would still not repeat the action.
- **The sequence is known only after a login.** A request waits for the login, and is refused with
  nothing saved if there is none. Queueing it instead would apply a kick hours later.
- **The service account is random per database.** With a fixed name, a second console or a recreated
  directory would take over the sequences, and a pending row could get another action's result.
- **The key is looked up before names are resolved.** Otherwise a repeated `delete` gets 404.
- **An action above 16,384 bytes is refused before it is saved.** In the backlog it could end every
  later session.
- **An old copy of the database** has pending rows whose results the character has dropped. They become
  `UNKNOWN` and are not applied again. Keys that are newer than the copy are forgotten, and so would
  apply again: that is the cost of keeping keys outside the world.

## Keys in a backup

The first backups omitted the database, so a key that was repeated after a restore applied twice.

| Option | Verdict |
|---|---|
| Copy the database before the cut, as the history is copied | An action between the copy and the cut has no key, and applies twice. |
| Copy it after the cut, and restore it unchanged | An operation between the cut and the copy answers `OK` although the restored world lacks it, so the goods never arrive. |
| Copy it only into full files | A continuous backup would lose up to a day of keys. |
| Copy it after the cut of every file, and compare sequences at the restore (chosen) | A row is saved before its action is sent, so the copy has every action of the cut. A row above the service character's restored sequence becomes `ROLLED_BACK` and loses its key. |

A file that is not full has only the rows from the oldest one that was pending in the previous file.
A restore to an earlier time would bring back the token of a member who was revoked for the damage that
it undoes, so it keeps only the members that the newest file has too.

One inexactness remains. A staff command that was accepted before the cut and reached its target after
it runs again in the restored world, while its row keeps the outcome of the first run.

## Checks

`tests/console/idempotency_test.js` pauses the node until two operations are saved, lets them apply
while the console is paused, and kills it. Under eight concurrent callers it then kills the console five
times, and a node, a gateway and a replica, and requires the returned balances to be consecutive.

A build that forgets its pending rows at the start, which is the first option above, fails that test:
the balance is 2,720 instead of 1,620.
