# An import merged users whose accounts were rounded

- **Found by** an independent model tester of real programs' files.
- **Symptom.** LibreOffice's `7.65611979602879E+016` and Excel's `1E+18` were accepted, and so was any rounded id in a
  text field.
- **Cause.** The pattern had only Excel's usual form, and applied to four columns.
- **Fix.** It has every form, and applies to every cell that is read as text.
- **Test.** `ImportTest.NamesLineAndCauseOfEachError`.
- **Cost.** Such a text needs JSON Lines.
