# A shard that had missed the move of shard 0 never found it

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A player who left that district got no further result.
- **Cause.** Shard 0 sent its addresses only as an answer on the other shard's link.
- **Fix.** Shard 0 reports its members on its own links once a second. A shard with an older definition and no link
  dials them.
- **Test.** `fixed/operations/shard_cannot_find_moved_first_shard.js`.
