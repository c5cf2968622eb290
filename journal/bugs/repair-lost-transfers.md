# The repair lost or duplicated transfers that a log still had

- **Found by** an independent model tester of earlier leads, and the model that wrote the repair.
- **Symptom.** `restore --from-replicas` dropped a gift without naming it, lost a player whose import was lost, and let
  the sender of a lost payment keep the money.
- **Cause.** It read only the states, and an outbox forgets an entry at its release.
- **Fix.** After a gap it also reads the stored records. It delivers each lost import again, unless lost records had
  passed it on. It drops or debits each lost sending.
- **Test.** `RepairCompletesLostImportsAndDebitsLostSendings` and `RepairDeliversNoMessageThatLostRecordsHaveReturned`
  of `ForcedRecoveryTest`, and `fixed/backup/repair_omits_lost_item.js`.
- **Cost.** A second replay of each log.
- **Still open.** [Local transfers before a departure](repair-changes-totals.md).
- **Deleted objects.** An object that left in lost records, and that another shard then deleted, came back. The repair
  now drops that copy (`RepairRevivesNoObjectThatAnotherShardHasDeleted`). A deletion alone is not enough: a survivor's
  unsaved records may have deleted an object that the saved ones sent away.
