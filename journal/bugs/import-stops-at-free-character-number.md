# An import missed the characters after a free number

- **Found by** the developer of the rules over users, while reading the code.
- **Symptom.** For an account with the characters 1 and 3, an import of two more failed with a rejection by the log.
- **Cause.** The plan read the numbers only up to the first free one, which a repair or an erasure can leave.
- **Fix.** It reads every number of an existing account that gets a character, and uses the free ones.
- **Test.** `ImportTest.SkipsTheCharacterNumbersAfterAFreeOne`.
- **Cost.** An account without a character 1 still counts as new. Reading 99 keys for every account would dominate a
  large import.
