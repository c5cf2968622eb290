# A restore brought back data of an erased user that the list did not select

- **Found by** an independent model tester.
- **Symptom.** The staff log had the name of a user who registered after the restored time. A second restore had a character
  that the first one lacked.
- **Cause.** The restore erased only the listed ids that exist at the cut.
- **Fix.** The staff log is also redacted for the listed ids that don't exist. An erased character's account loses its other
  characters too, unless shard 0's marks show that they are newer than the erasure.
- **An account with other ids.** One that registered in both cities matches no id. A match by the checksum alone was rejected, because 32 bits
  would erase strangers. New lines have 64 bits of a SHA-256, which apply to a state from before the erasure.
- **Test.** `fixed/erasure/second_restore_revives_registered_user.js`, `fixed/erasure/restore_revives_erased_newer_user.js`, `second_restore_revives_later_character.js`
