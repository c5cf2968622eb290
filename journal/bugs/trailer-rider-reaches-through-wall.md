# A trailer's rider acted inside a sealed room

- **Found by** an independent model tester of the clients.
- **Symptom.** A truck towed a trailer along a wall, so that the trailer was inside. Its rider took gold from a safe there.
- **Cause.** Only the steering root collides with a level, and the line of sight started at the actor.
- **Fix.** A member that its group has taken through a wall also needs the steering root's line of sight, unless its target is in the group.
- **Failed attempt.** Moving the origin of its actions and shots to the steering root. A model tester of that fix showed a rider who could
  shoot but not be hit, and two riders who could not trade at a corner; inspections were not covered either (`trailer_rider_shoots_without_exposure`,
  `corner_blocks_actions_on_trailer`, `trailer_rider_inspects_sealed_room`).
- **Tests.** `fixed/game_rules/trailer_rider_robs_sealed_room`.
- **Cost.** One test of a segment for each action of a member that is not at its steering root's position.

The same tester showed that a hump or a lamp post counted as a wall between a truck and its trailer. That test now tries a walk and the
narrow detours of a reported pose (`fixed/game_rules/hump_prevents_mount_of_trailer`).
