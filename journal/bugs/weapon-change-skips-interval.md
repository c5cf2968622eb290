# Another weapon erased a long attack interval

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A launcher with an interval of 60 s hit again after 1.8 s.
- **Cause.** A saved time that was further ahead than the longest interval of the current types counted as a step of the
  clock.
- **Fix.** The character saves the delay beside the time.
- **Test.** `CombatTest.IntervalOfAWeaponHoldsAboveThoseOfAllTypes`.
