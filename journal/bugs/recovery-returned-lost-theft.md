# The console sent a return again whose transfer was lost

- **Found by** an independent model tester of the console's keys. It was a regression of the resending of pending
  orders.
- **Symptom.** A player paid back 100 that it had never got in the recovered city.
- **Cause.** A return is planned from the history, which had the lost records.
- **Fix.** A return whose sequence is lost ends as `UNKNOWN` again. That missed one in the backlog, and one that was
  already a message. So the command now names the shard, term and index of its transfer, and the holder's transaction
  refuses it with `TERMS_CHANGED` if a forced recovery may have lost that record. A node knows where its own shard's
  survivor ended. `restore --from-replicas` starts the terms again, so it marks such messages itself.
- **Rejected.** A check in the console can't reach a command that it has sent. Saving the position as an observation
  would make the loss a gap, but a client could then name a position that no backup's cut ever reaches.
- **Tests.** `fixed/console/recovery_returns_lost_theft.js`, `fixed/returns/backlog_returns_lost_theft.js`,
  `ReturnAppliesOnlyIfItsTransferHasSurvived` and `ReturnOfALostTransferOfAnotherShardIsRefused` of
  `ForcedRecoveryTest`, and `PendingReturnTest`.
- **Cost.** If the holder is in another shard than the transfer, a return that is pending during the recovery is refused
  even if the transfer has survived. Staff can repeat it.
