# A lost export left a character in two shards

- **Found by** an independent model tester of sessions, as a lead.
- **Symptom.** Both shards had the character and its items. An import of a duplicate was rejected and blocked its route.
- **Cause.** The recovered shard lacked the seal, while the destination kept the import.
- **Fix.** The recovered leader compares epochs with the roots that the other shards hold, and discards its outdated
  copies. Tombstones don't count: a root that left and returned in the lost records has its only copy in the recovered
  shard. A remaining duplicate is discarded when the other copy arrives.
- **Left open.** A root stays duplicated if its epoch has passed the other copy's before that shard answers.
- **Tests.** `ForcedRecoveryTest.LostExportLeavesOnlyTheExportedCopy`, `TravellerArrivesWithAnItemThatALostMessageDuplicated`.
- **Cost.** A record type.
