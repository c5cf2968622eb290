# A ban that was confirmed during an erasure ended with it

- **Found by** an independent model tester.
- **Symptom.** An erasure without `ends_ban` waited for a node. A ban got `OK` meanwhile, and the account logged in afterwards.
- **Cause.** The console checked the ban in its own copy, and the row did not know of the erasure.
- **Fix.** Shard 0 marks the characters in the row, and refuses that for a banned user. A row with only marked characters
  refuses commands. A mark by staff command was rejected, because it needs a node; one on the whole row, because a character may
  be created meanwhile. An erasure now needs shard 0's leader and one more commit.
- **Test.** `fixed/users/pending_erasure_ends_confirmed_ban.js`; `UserRaceTest` races marks with bans.
