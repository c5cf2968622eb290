# A character's name could be invisible

- **Found by** a model tester, from adapted public bug reports.
- **Symptom.** `createCharacter` accepted a name of only U+00A0, U+3000, U+200B, U+FEFF or U+3164.
- **Cause.** Names were tested only for ASCII spaces, and chat only for separators.
- **Fix.** Both use `require_visible_text`.
- **Test.** `CharactersTest.ListsCreatedCharactersUpToTheLimit` and `ChatTest.RefusesTextOfOnlyUnicodeSpaces`.
