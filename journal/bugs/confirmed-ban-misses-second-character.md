# A confirmed ban missed the second character

- **Found by** an independent model tester of the console.
- **Symptom.** While the link between two shards was cut, `ban` had status 200, and the user's second character stayed
  online and paid its cash away.
- **Cause.** The first character emitted the outcome before any other had its copy.
- **Fix.** [The user's row](../user-rows.md) takes the ban, and the outcome waits until every character that may be
  online has saved it.
- **Test.** `fixed/users/confirmed_ban_misses_second_character.js`. `UserRaceTest` checks it under faults.
- **Cost.** A ban needs shard 0, and several commits instead of two.
