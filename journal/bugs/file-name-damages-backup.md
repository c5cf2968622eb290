# One file name that is not UTF-8 made the backup unrestorable

- **Found by** a model's test of the programs, with `caf\xE9.png` in the cluster directory.
- **Symptom.** `status` showed a fresh backup, but `restore` refused each full file with that name as damaged.
- **Cause.** The path is a Protobuf `string`, which the library writes without a check, and refuses to parse.
- **Fix.** The backup omits such a file, and reports it in `status`.
- **Test.** `BackupDirectoryTest.APathThatIsNotUtf8IsOmittedAndReported`.
- **Cost.** One check for each path.
