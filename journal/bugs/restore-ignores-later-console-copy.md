# A restore ignored a later copy of the console's database

- **Found by** an independent model tester of the fixes to the operator's tools.
- **Symptom.** `console/` was absent for a while. After `restore --at` a time of the absence, an idempotency key applied twice.
- **Cause.** The restore searched only earlier chains, which `--keep` removed once the database was back.
- **Fix.** It imports the first later whole copy of the same database, unless that has fewer operations. Operations after
  the cut are rolled back as usual.
- **Test.** `LostConsoleTest.RestoreImportsTheLaterCopyOfAReturnedDatabase`.
- **Cost.** Members that were added between the cut and that copy are restored too, without tokens. Files of 0.3.0 are not searched.
