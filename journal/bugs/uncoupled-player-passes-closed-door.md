# An uncoupled player passed a door that had closed beside its parked vehicle

- **Found by** an independent model tester of [the rule that returns a dragged member](towed-rider-dismounts-under-ground.md).
- **Symptom.** A player was coupled to a truck through an open door. The door closed, and the uncoupling put the player at the truck.
- **Cause.** The saved state equalled that of a player whom the truck has dragged through the door.
- **Fix.** One bit of the motion state says that a member's position is a legitimate one. A player's coupling sets it, and so does a test of the
  way from the steering root when the group has stopped. Each move or teleport clears it. Such a member stays where it is. Saved groups
  get the bit in their first step.
- **First attempt.** Setting the bit at each coupling left a container inside the ramp in which it was placed
  (`TrailerThatIsDetachedInsideTheRampMovesToItsVehicle`).
- **Rejected, by reasoning.** Saving the position of the coupling misses a vehicle that has driven before it was parked, and a client could
  steer back to that position through a wall. A sweep of each member in each step would cost a group as much as that many bodies.
- **Tests.** `ParkedVehicleTest`.
- **Cost.** One test of a way for each stop and offset, and at most one for a group in a step. A group that moves after the door has closed counts as
  having dragged the member through it. The gateway's test for inspections does not know the bit.
