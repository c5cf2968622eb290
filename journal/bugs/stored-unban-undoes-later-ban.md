# An unban from before the upgrade undid a later ban

- **Found by** an independent model tester of the users' rows, before any release.
- **Symptom.** Release 0.5.0 stopped with an `unban` that waited for a district's node. A ban after the upgrade went
  directly to shard 0, and the unban then lifted it.
- **Cause.** Shard 0 applied commands in the order of their arrival.
- **Fix.** A shard reports a character for a new row only once it has passed on the commands for it, and shard 0 applies
  those of one staff character by their action sequence.
- **Test.** The tester's script failed before and passes now. It runs the program of 0.5.0, so the repository has no
  copy of it.

## An unban that was still in an outbox

- **Found by** an independent model tester of upgrades.
- **Symptom.** The same, if the district was down. It reported the character before it had imported the unban.
- **Fix.** Shard 0 queries no character for a new row while it has such a command for it. Another shard holds back a new
  command until its own stored one is imported.
- **Wrong guess.** That this would suffice. With two staff characters, both commands waited for the row, and the ban had
  arrived first. A stored command now precedes those of every other staff character.
- **Third districts.** The console of 0.5.0 acted from its spawn point, and now acts from shard 0. So every shard tells
  shard 0 twice a second whose stored commands it has, and those users get no row until 3 s after the last such report.
- **Test.** `StoredCommandsTest`

## An unban in an unreachable district

- **Symptom.** The same, if that third district was unreachable too. Waiting for it would stop the logins of every stored user.
- **Fix.** The character marks a command that it relays. The row keeps what still has an effect of its other commands, at most three, and
  applies them again after a relayed one. A restore orders its pending commands in the same way.
- **Rejected.** Dropping the late unban. It must still lift an earlier, longer ban, so that only the later one remains.
- **Also fixed.** A script's stored command has no actor, so it did not count as stored.
- **Tests.** `StoredCommandsTest.BanFollowsAnUnbanOfAnUnreachableShard`, `RestoredAccessTest.PendingUnbanOfAnEarlierReleaseLiftsNoLaterBan`, and
  `UserRulesTest.RelayedCommandActsAsIfItPrecededAnyDirectOnes`, which tries all 3,125 sequences of five commands.
- **Cost.** The row of a banned user has the reason twice.
