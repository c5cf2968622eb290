# A lost console database left the backups

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `console/` was lost during a continuous backup. After the next full file a restore had no members or
  idempotency keys, so a repeated request minted twice, and `--keep` deleted the last copy.
- **Cause.** The export returned silently, and the restore and the pruning looked only for the history.
- **Fix.** Each file without the database logs an error. A restore imports the same city's last earlier copy;
  unlike the history's, it needs no adjacent chain. Pruning keeps the newest chain whose full file has one.
  Searching the increments too was rejected: a backup without a console would read a day of files at each pruning.
  So a database that no full file has seen is kept only for `--keep`.
- **Test.** `LostConsoleTest.PruningKeepsTheLastCopyAndARestoreImportsIt`.
- **Cost.** A restore without the database reads the earlier files once.
