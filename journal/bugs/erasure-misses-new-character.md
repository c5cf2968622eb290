# An erasure missed a character that was just created

- **Found by** an independent model tester of backups.
- **Symptom.** `erase` succeeded, and the new character kept its name and the account.
- **Cause.** The command listed the characters from the console's copy, which may be 3 s old.
- **Fix.** It waits until that copy has all that shard 0 had saved at the time of the request.
- **Test.** `fixed/erasure/erasure_misses_new_character.js`.
- **Cost.** The command takes up to about 1 s longer.
