# The error for curly quotes in a TOML file did not name them

- **Found by** a model tester.
- **Symptom.** "could not determine value type".
- **Cause.** The parser names no character there.
- **Fix.** If the error's line has a character outside ASCII that is in no string or comment, the error is the one that
  Lua files get.
- **Tests.** `curly_quotes_get_unclear_error.js`.
- **Cost.** None.
