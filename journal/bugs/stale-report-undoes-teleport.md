# A report in flight undid a teleport or moved a mounted car

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A confirmed teleport of a car by 15 m was undone 10 of 10 times, without a correction. A mount moved the
  parked car to where the player had stood.
- **Cause.** A report named no teleport that it followed, so the owner adopted any that was within the speed allowance.
- **Fix.** A teleport, a mount or a pull changes `ControllerState.reposition_count` of the character that steers. Each
  report repeats the count that the game knew of, and the owner ignores one with another count. The libraries adopt a
  count only as they raise the correction.
- **Rejected.** Without a protocol field, the server could stop refilling the allowance after a teleport, but that
  refuses honest reports and still undoes short teleports. With the tick that the client has seen, a teleport below the
  0.5 m of a correction is undone.
- **Cost.** One byte per report, and a private change per teleport. A client without the field behaves as before. So
  does a character whose custom fields have filled the controller section before its first teleport.
- **Tests.** `LevelMovementTest.ReportFromBeforeATeleportOrAMountMovesNothing` and
  `fixed/game_rules/stale_report_undoes_teleport.js`.
