# An import kept a database dump's escapes as text

- **Found by** an independent model tester of real programs' files.
- **Symptom.** A line break became `\n`, backslashes were doubled, and a name lost its quotes.
- **Cause.** Of the text format of PostgreSQL and MySQL, only `\N` was known.
- **Fix.** A possible escape is refused in a file with tabs or `\N`, and a quoted cell in a file with both. Decoding was
  rejected: a spreadsheet saves the same bytes for other text.
- **Test.** `ImportTest.NamesLineAndCauseOfEachError`, `ImportTest.ReadsBackslashesAndPointsThatAreNotAmbiguous`.
