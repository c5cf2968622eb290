# An import read a thousands point as a decimal point

- **Found by** an independent model tester of real programs' files.
- **Symptom.** `48.200` in a file with semicolons became 48.2.
- **Cause.** Numbers were parsed without regard to the delimiter.
- **Fix.** Without commas as delimiters, such a number is refused, unless another number of its column can only have a
  decimal point.
- **Test.** `ImportTest.NamesLineAndCauseOfEachError`, `ImportTest.ReadsBackslashesAndPointsThatAreNotAmbiguous`.
