# A staff command for a stopped district delayed all later ones

- **Found by** an independent model tester of the manual.
- **Symptom.** After a `revive` of a player in a stopped district, a kick in a healthy one took 20 s.
- **Cause.** The console has one service character, whose actions run in order. A staff command first asks for its
  target's kind, and only the target's shard answered.
- **Fix.** Shard 0 keeps the key of every account's character, and no rule deletes one. It now answers that request for a
  hidden actor. The command becomes a saved message, which waits for the district. An `invoke` or `delete` needs the
  target itself, so the console does not send it while that shard is unreachable, and answers 503 after 10 s.
- **Rejected, by reasoning.** Omitting the lookup, or ending it early: the action's result would no longer say whether
  the target exists. Answering for players too: an attack would apply after an outage of any length, and a payment's
  cash would be unavailable for as long. A service character per district: it needs another console schema, and loses
  the order for a target that changes its district.
- **Still open.** The console can't know which objects a script will read, and detects an outage only after a delay. Such
  an action still blocks the later ones for 20 s (`open/invoke_waits_for_stopped_district.js`). A visible privileged
  player's commands wait like its other actions.
- **Test.** `tests/system/reproductions/fixed/console/staff_command_waits_behind_stopped_district.js`.
- **Cost.** A command, also a kick, now runs when its district returns instead of ending as `UNAVAILABLE`. A console that
  is cut off from only some shards refuses `invoke` and `delete` there. No format changes.

A model tester of the fix showed that a console that starts during the outage still sent such an `invoke`, since it lacks
that shard's objects. An unknown target now waits too (`fixed/console/restarted_console_sends_blocking_invoke.js`).
