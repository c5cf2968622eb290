# A restore's gap never set `has_gap`

- **Found by** an independent model tester of the clients and connectors.
- **Symptom.** After a restore without the latest history, or from replicas, a reader's cursor passed lost entries with
  `has_gap` false.
- **Cause.** Only the console wrote the rows of `sequence_jumps` from which the flag comes.
- **Fix.** A restore marks the sequences that it skips, until each shard with a gap has used a saved one. A jump like
  the console's would have replaced the saved sequences, and refused earlier cursors.
- **Test.** `RestoredIdentifierTest.PageThatPassesLostEntriesHasAGap`, `fixed/backup/restored_gap_lacks_flag.js`.
- **Cost.** If a shard has no entry after its gap, a reader that has missed nothing gets the flag once too.
