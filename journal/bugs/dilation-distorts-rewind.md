# A change of the clock rate distorted the rewind

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** After a dilation, a shot at a position of 0.5 s ago missed. At its start, one of 4 s ago hit.
- **Cause.** The history interpolated between keyframes by slots, but a dilated partition skips slots.
- **Fix.** Keyframes count steps, in which motion is uniform. The partition's recent slots convert the rewind's duration
  to steps.
- **Test.** `CombatTest.RewindCoversTheSameTimeAfterEachChangeOfTheClockRate`.
