# Everybody could read the erasure list

- **Found by** a model tester.
- **Symptom.** `erasures.txt` had mode 0644, and its checksums confirm guessed names.
- **Cause.** `fopen` created it.
- **Fix.** It is created with mode 0600, and each erasure or backup narrows the list that it extends.
- **Test.** `ErasureListTest.WritesAPrivateFileWithTheCity`.
