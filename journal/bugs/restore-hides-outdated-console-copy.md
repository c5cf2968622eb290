# A restore did not report an outdated copy of the console's database

- **Found by** an independent model tester of the fixes to the operator's tools.
- **Symptom.** No warning if the database disappeared after the newest full file.
- **Cause.** Only the import from an earlier chain warned.
- **Fix.** The importer tracks the last replayed file and the last one with a copy.
- **Test.** `LostConsoleTest.RestoreWarnsIfOnlyTheLastIncrementsLackTheDatabase`.
- **Cost.** None.
