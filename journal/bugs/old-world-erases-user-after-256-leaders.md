# A former world's erasure applied after 256 leaders

- **Found by** an independent model tester.
- **Symptom.** A restore erased a new user with the same id and account.
- **Cause.** The time that [identifies a city](../erasure-city.md) was evicted from `leader_starts`.
- **Fix.** It moves to index 0, which is never evicted. A city that had 256 leaders under 0.5.0 has lost it, and keeps the
  weaker rule.
- **That older city.** No saved state bounds its start from below, so a line from before its last 256 leaders is ambiguous if the history
  starts with a gap. But an erasure of this city would have released the account's key long before. So such a line now erases only a
  character without a key, and otherwise logs a warning.
- **Cost.** An erasure that has stayed incomplete for 256 leaders under 0.5.0, in a city that has also lost its history, must be repeated.
- **Test.** `ErasureListTest.CityKeepsItsStartAfterManyLeadersAndACheckpoint` and `OldCityWithManyLeadersAppliesNoEarlierWorldsLine`
