# A deletion overtook the `undelete` of the remaining character

- **Found by** the simulator's races of users, with seed 163. Seed 1663 had the same message, and no longer shows it.
- **Symptom.** For 1.5 s, both characters of a user were saved as deleted.
- **Cause.** Shard 0 had applied an `undelete` of the second character to the row, and counted it when the user deleted
  the first. That character saved its copy only later. The row was right throughout, so no user was lost for good, but
  until then payments to either character were returned.
- **Rejected.** Letting the model count an `undelete` from its start, which would accept that state.
- **Fix.** A deletion waits unless another playable character has no running `undelete`.
- **Test.** `LastCharacterTest.DeletionWaitsUntilTheRemainingCharacterHasSavedItsUndeletion`.
- **Cost.** Such a deletion waits while the other character's district is down.
