# The first district's outage blocks the console's operations (open)

- **Found by** a model's comparison of the manual with the promise that a stopped shard stalls only its district and what needs it.
- **Symptom.** While shard 0 is down, a `freeze` of a player in a running district has status 202, and waits for the outage's end.
- **Cause.** Every operation is an action of the console's one character, which [stays in shard 0](spawn-district-blocks-staff-commands.md).
  That character's action sequence makes each operation apply once.
- **Not attempted.** The character can't leave a stopped shard, and a second one can't register or log in without shard 0. A fix needs one
  character and session per district, logged in before the outage, and a sequence per character in the operation log, its gap detection, the
  repair and the restore. Two operations for one player could then overtake each other. Bans, the allowlist and erasures would still need shard 0.
- **Test.** `open/console/first_district_blocks_operations.js`, which is expected to fail.
