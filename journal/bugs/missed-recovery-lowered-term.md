# A survivor that had missed a forced recovery chose too low a term

- **Found by** the model that wrote the fence, which recorded it as a limit.
- **Symptom.** Running nodes and gateways ignored the leader of the second recovery until they restarted.
- **Cause.** Both recoveries added 1,000,000 to about the same term.
- **Fix.** The term is also at least the wall time in microseconds. A wrong clock only gives the former behaviour.
- **Test.** `ForcedRecoveryTest.TermExceedsThatOfAMissedRecovery`.
- **Still open.** With several shards the shard stays fenced, which is right: it has lost everything since the first
  recovery, and the others have recorded that recovery.
