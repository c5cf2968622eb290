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
- **Left open then.** The console can't know which objects a script will read, and detects an outage only after a delay. Such
  an action still blocks the later ones for 20 s. A visible privileged
  player's commands wait like its other actions.
- **Test.** `tests/system/reproductions/fixed/console/staff_command_waits_behind_stopped_district.js`.
- **Cost.** A command, also a kick, now runs when its district returns instead of ending as `UNAVAILABLE`. A console that
  is cut off from only some shards refuses `invoke` and `delete` there. No format changes.

A model tester of the fix showed that a console that starts during the outage still sent such an `invoke`, since it lacks
that shard's objects. An unknown target now waits too (`fixed/console/restarted_console_sends_blocking_invoke.js`).

## Invokes and privileged players

- **Fix for players.** A request now says that it is for a staff command, so the directory also answers a visible actor.
- **Fix for invokes.** Actions apply in order, so the blocking one has to end. A leader tells its nodes while a linked shard
  has been silent for 5 s. An action that has waited 1 s then ends as `UNAVAILABLE` if a staff command, or any action of a
  service character, is queued behind it. It has changed nothing, and the order and the sequences stay.
- **Rejected, by reasoning.** A shorter timeout without evidence of an outage would refuse orders on slow links or during a
  failover, and a refusal uses up the idempotency key. A second service character for invokes leaves one invoke behind
  another, and doubles the gap detection, the rollback and the restore of the staff log.
- **Tests.** `fixed/console/invoke_waits_for_stopped_district.js` and `privileged_player_waits_for_stopped_district.js`.
- **Cost.** Each blocking action still delays the later ones by 1 s, and by up to 5 s at the start of the outage. An invoke that
  would have outlasted an outage of 5 to 20 s is refused if another operation follows it.

## Regression: an action that needed no stopped shard

- **Found by** an independent model tester of the fix.
- **Symptom.** During an outage of another shard, an invoke that waited 2 s for a node's restart ended as `UNAVAILABLE`, and used up its key. So did a
  ban that waited for a stall or a failover of its own shard.
- **Cause.** The node knew only that some shard was stopped.
- **Fix.** A leader whose route to a target ends at a stopped shard sends the requester's node a `LocateReply`. Only the action that
  waits for that target ends after 1 s. Queries and searches need only leaders, so one that has waited 5 s during an outage ends too.
- **Rejected, by reasoning.** 5 s for every action: a district may lack a node for longer. A notice from the shard that has the target:
  none arrives during that shard's own failover.
- **Tests.** In `fixed/console/`, `stopped_district_refuses_unrelated_invoke.js`, `stopped_district_refuses_ban.js` and
  `failover_beside_stopped_district_refuses_ban.js`.
- **Cost.** A query delays the next operation by 5 s, and a privileged actor that is lent to the stopped district by 20 s. If the
  tombstones of a target lead through the stopped shard, the requester can't tell that it has left, until a probe has fetched it.

The same tester showed that a district with replicas but no node still blocked for 20 s, since its leader answers pings. That leader now
sends the same report once its map has been empty for 5 s (`fixed/console/script_read_waits_for_district_without_node.js`).
