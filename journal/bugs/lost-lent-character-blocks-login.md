# A lost character with a loan blocked its account

- **Found by** an independent model tester of the reconciliation, in a random run with lossy forced recoveries.
- **Symptom.** Logins still timed out 60 s after the last recovery. Returned loans stayed pending.
- **Cause.** A shard lost a character's import and its lend. The returned loan waited for the character's location, and the search
  for the character found its copy in that loan, so it never counted as deleted.
- **Fix.** A search ignores a player character in a returned loan. Without a loss, the lender's shard has it and reports it.
- **Test.** `LostImportOfALentCharacterFreesTheAccount`.
- **Cost.** As after any lost import, the account gets a new character without the items.
- **Open.** A root of another kind in such a loan still counts as present (from reading the code).
