# An erasure never completed with a small temporary directory

- **Found by** an independent model tester of inputs.
- **Symptom.** Each attempt filled the system disk, and the error named the data disk.
- **Cause.** `VACUUM` writes its copy to the system's temporary directory.
- **Fix.** `VACUUM INTO` writes it beside the database, and SQLite's backup API copies it back. `temp_store_directory`
  is global and not thread-safe.
- **Test.** `fixed/erasure/erasure_needs_space_in_temporary_directory.js`.
