# An imported object named a row that did not exist yet

- **Found by** an independent model tester of backup and restore.
- **Symptom.** A car's `on_create` saw its owner as deleted.
- **Cause.** Rows were created in the order of the files.
- **Fix.** They are created in the order of the strongly connected components of their references, each component in one
  record. An account's characters keep their order.
- **Failed attempts.** Deferring `on_create` was rejected: it would not cover other handlers, and an interrupted import
  would never end the deferral.
- **Test.** `ImportTest.CreatesNoRowBeforeThoseThatItNames`,
  `fixed/operations/import_hides_later_row_from_on_create.js`.
- **Cost.** A cycle above 16,384 objects or 4 MiB is divided as before, and refused with `--run-on-create`.
