# A continuous backup of the former release ran on after an upgrade

- **Found by** an independent model tester of upgrades.
- **Symptom.** Every replica refused it, and it never exited, so its supervisor never started the new program. No later
  time was restorable.
- **Cause.** The manual's list of processes to stop lacked the backup, and the readers of the log redial after any
  refusal.
- **Fix.** The manual and the upgrade steps name it. A reader exits once a replica has refused it with a higher version,
  and no shard has answered for 12 s. The program of 0.5.0 can't be changed, so for it only the step helps.
- **Rejected.** Exiting at the first refusal: one replica that restarts early with the installed release would replace a
  working backup by one that all others refuse.
- **Test.** `CityFollowerTest.FailsOnlyOnceTheWholeCityRunsANewerRelease`
