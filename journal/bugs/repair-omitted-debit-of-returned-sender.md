# A repair duplicated a payment whose sender had left and returned

- **Found by** an independent model tester of the repair of transfers.
- **Symptom.** A player left its shard, returned and paid, all in lost records. The payee kept the money, and so did the
  payer.
- **Cause.** Any lost departure counted as later than the payment. No log had their order: an outbox numbers groups and
  messages separately.
- **Fix.** From rules version 6, a message has its sender's epoch, which each departure raises. For a message to a
  target that has left, the repair uses the order in the source's log.
- **Test.** `fixed/backup/repair_omits_debit_of_returned_sender.js`;
  `RepairDebitsOnlyThePaymentsAfterTheSendersLastDeparture`,
  `RepairDeliversOnlyThePaymentsAfterTheTargetsLastDeparture`.
- **Cost.** 2 to 4 bytes per pending message.
