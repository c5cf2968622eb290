# A refused large apply was partly applied

**Found by** an independent model tester of the operator's tools.

**How it showed.** A late placement had a `unique_key` that a script had claimed. `up` printed that the world stays
as it is, but the new scripts and 18,786 objects were live.

**Cause.** New placements were saved in records of 512 KiB, and the log checks keys per record.

**Fix.** The first record has every placement with a unique key, so the log decides all keys together with the
definition. Looking the keys up in advance would leave a race with scripts' claims. One record for all placements
would not hold the 1,000,000 objects that the files may have.

**Tests.** `TakenUniqueKeyRefusesTheFirstChange` and `RefusesMorePlacementsWithUniqueKeysThanFitOneChange` in
`world/change_planner`.

**Cost.** An edit is refused if that record exceeds 16 MiB: 4,800 keyed shops with 100 items each fit, and 5,000
don't. A large record pauses shard 0. On an overloaded machine, the slowest action took 0.24 s during an apply of
500 such shops (0.15 s in 0.3.0). With 4,800 it took 2.6 to 3.7 s in three runs, and the term rose by 2 or 3 (0.49
s and no election for 5,000 in 0.3.0). Placements without keys cost what they did.

**Regression.** A later tester showed that such a refused world passes `validate`, and that 0.3.0 applied it. Keyed
placements that exceed one record are now divided into records of 512 KiB, ahead of the others. Only then can a taken
key stop an apply midway. The test is `DividesPlacementsWithUniqueKeysThatExceedOneChange`.

**The divided edit.** `apply` now looks up the keys of the later records before it saves the first
(`fixed/world_edits/taken_key_stops_large_apply`). That costs one request for each of those records.

**Still open.** A script can claim such a key during the seconds of the edit, as
`ChangePlannerTest.KnownDefectKeyThatIsClaimedDuringADividedEditStopsIt` shows. The first record would have to reserve the
keys in the directory, in checkpoints and across a recovery. That was not attempted.
