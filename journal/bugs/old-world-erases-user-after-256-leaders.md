# A former world's erasure applied after 256 leaders

- **Found by** an independent model tester.
- **Symptom.** A restore erased a new user with the same id and account.
- **Cause.** The time that [identifies a city](../erasure-city.md) was evicted from `leader_starts`.
- **Fix.** It moves to index 0, which is never evicted. A city that had 256 leaders under 0.5.0 has lost it, and keeps the
  weaker rule.
- **Test.** `ErasureListTest.CityKeepsItsStartAfterManyLeadersAndACheckpoint`
