# Pruning removed the files that a lagging history needed

- **Found by** an independent model tester of the operator's tasks.
- **Symptom.** After an outage of the console, a restore to a retained time had a gap in its history.
- **Cause.** Pruning counted any later copy of the history, whereas a restore needs one that reaches the start of its
  file.
- **Fix.** Pruning keeps the copy that `find_history_chain` selects for the oldest retained chain, and the increments
  since. It also verifies that chain's full file each time.
- **Test.** `ListedTimesTest.HaveTheWholeHistoryAfterPruningAndConsoleOutages`,
  `fixed/backup/pruning_breaks_history_after_console_outage.js`.
- **Cost.** The increments stay for as long as the console is down. Each pruning reads one full file.
