# A body within 5 cm of a wall could not move along it

- **Found by** an independent model tester of the earlier fixes, as a lead.
- **Symptom.** After a teleport or a closing door, only a move away from the wall had an effect.
- **Cause.** One push could not free the capsule, and a core inside a surface must gain distance from it.
- **Fix.** Such a substep drops its part that leads into the wall, and adds a push of 10 cm.
- **Test.** `CapsuleControllerTest.BodyThatAlmostTouchesAWallSlidesAlongIt`.
