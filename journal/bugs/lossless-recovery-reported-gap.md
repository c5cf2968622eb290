# A forced recovery without a loss reported a gap

- **Found by** an independent model tester of the saved dependencies. It was a regression of that change.
- **Symptom.** A shard without a node stayed fenced, although its survivors had every entry.
- **Cause.** A neighbour's node saved the feed's index, which was that of an entry of Raft. The fence compares it with
  the index of the last record.
- **Fix.** A feed's header has the number of such trailing entries, and the node saves the last record's index.
- **Test.** `fixed/replicas/lossless_recovery_reports_gap.js`.
