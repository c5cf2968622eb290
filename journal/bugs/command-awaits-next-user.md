# A command to an erased user never had its outcome

- **Found by** seed 122 of `UserRaceTest` on four shards, before any release.
- **Symptom.** A ban awaited its character, the user was erased, and the account registered again. The ban stayed pending for good.
- **Cause.** It now awaited the new user's character, whose row had a lower version, so nothing queried it.
- **Fix.** A command awaits no version above that of the row.
- **Test.** That seed, and `UserRulesTest.BanAwaitsOnlyTheOnlineCharactersOfItsOwnUser`.
