# Rare simulator seeds remove an object that is in range

- **Found by** sweeps of the simulator: 64,800 seeds from 600001 at 8469b72, and 12,000 from 530001 at 0cee08c.
- **Symptom.** Five seeds violate P23: 537251, 604399, 634291, 641371 and 659338. The last passes at c651f66, without a known reason.
- **Other failures.** Seeds 616321 and 628004 delivered an event outside its audience, and pass since the
  [former memberships were undone](removal-drops-waiting-chat.md). In seed 652213 an inventory lacked items; it passes at c651f66 and was not traced.
- **State.** Open, and not traced.
- **Test.** `SimulatorTest.KnownDefectObjectLeavesAViewWhileInRange`. A change of timing can hide a seed, so it needs only one of four to fail.
