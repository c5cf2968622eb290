# A stopped district with the spawn point blocked all staff commands

- **Found by** an independent model tester of backups.
- **Symptom.** With the spawn point in district 1 and that shard down, a ban in district 0 stayed pending.
- **Cause.** The console's character got a spawn point like any other, and so moved to that district.
- **Fix.** Its registration, each login and a change of the shard count put it at the lowest corner of district 0
  (`find_console_pose`). The registration's record carries the pose, so older logs replay as before.
- **Failed attempt.** The district's center changes with the shard count, which the client audit reported as a wrongly restored object.
- **Rejected, by reasoning.** Keeping the pose, and exempting the character from the districts' areas: that adds a special case
  to the nodes' check of every root, and to the rule of `Wake`. A move at the login alone: the console logs in at its
  first operation, which may fall into the outage.
- **Tests.** `fixed/console/spawn_district_blocks_staff_commands.js`, `first_command_needs_spawn_district.js`, and
  `ReshardingTest.PutsTheConsolesCharacterInTheFirstDistrict`.
- **Cost.** Every operation needs shard 0, as it already did with a spawn point there. One sequence gives exactly-once
  delivery, so some shard has to. In an upgraded city, the character moves at the console's first operation.

## A script teleported the character

- **Found by** an independent model tester of the fix.
- **Symptom.** After an invoke of a "go to player" action, an outage of that player's district blocked every operation.
- **Fix.** A transaction that teleports the console's character puts it back before it commits.
- **Rejected, by reasoning.** Refusing the teleport would fail scripts that work for every other actor.
- **Test.** `fixed/console/script_moves_console_character.js`.
- **Cost.** A later invoke no longer finds the character at the earlier one's destination. A script that couples it to a vehicle still moves it.
