# A repair dropped a parcel's money, but debited its return

- **Found by** an independent model tester of the repair of transfers. It was a regression of that change.
- **Symptom.** A parcel with a book and 100 was sent back in lost records. `restore --from-replicas` left the city with
  100 less.
- **Cause.** A message whose item had a later copy counted as consumed and was dropped whole, although the kept copy of
  its target preceded the consumption.
- **Fix.** If the target is still in the message's shard, the message arrives without its outdated items. A debit also
  takes from the messages that the sender has yet to get. A pending message whose target has left loses its amount,
  which the target has taken along.
- **Test.** `fixed/backup/repair_debits_without_dropped_credit.js`; `RepairDebitsMoneyThatTheSenderHasYetToGet`.
- **Cost.** The handler of such a message sees fewer items or a lower amount than were sent.
