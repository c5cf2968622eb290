# A repair delivered a payment twice

**Found by** an independent model tester of the repair of transfers. It was a regression of that change. A player
received a payment and travelled on, its shard lost both records, and `restore --from-replicas` paid it again.

**Cause.** The repair redelivered each message whose import was lost, although the target's kept copy was a later one.

**Fix.** A message whose target has left that shard in the lost records is not delivered again, and the restore prints it.

**Test.** `tests/system/reproductions/fixed/backup/repair_delivers_payment_twice.js`.

**Cost.** If the target left before it got the message, and the message was not passed on, its goods are lost, as they
were with 0.5.0. They are delivered if the source had imported that departure before it sent the message.
