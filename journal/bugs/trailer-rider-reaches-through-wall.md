# A trailer's rider acted inside a sealed room

- **Found by** an independent model tester of the clients.
- **Symptom.** A truck towed a trailer along a wall, so that the trailer was inside. Its rider took gold from a safe there.
- **Cause.** Only the steering root collides with a level, and the line of sight started at the actor.
- **Fix.** A member that its group has taken through a wall reaches and shoots from the steering root.
- **Tests.** `fixed/game_rules/trailer_rider_robs_sealed_room`.
- **Cost.** One test of a segment for each action of a member that is not at its steering root's position.

The same tester showed that a hump or a lamp post counted as a wall between a truck and its trailer. That test now tries the walk and the
detours of a reported pose (`fixed/game_rules/hump_prevents_mount_of_trailer`).
