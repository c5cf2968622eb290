# Two players hovered by grappling each other in turn

- **Found by** an independent model tester of the game's rules.
- **Symptom.** They crossed 40 m at the height of the roof that they had left.
- **Cause.** A target at the actor's own position was not pulled, and a carried body ended with a vertical speed of 0,
  which gives the next report 0.5 s in the air. Each body also had a fall of its own, which grew only while it steered.
- **Fix.** A body that its group moves never has a vertical speed of 0, and the member that starts to steer continues
  the fall of the one that has steered.
- **Test.** `LevelMovementTest.PlayersAtOnePositionWhoCarryEachOtherFallAsFastAsOneAlone`.
