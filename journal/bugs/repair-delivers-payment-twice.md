# A repair delivered a payment twice

**Found by** an independent model tester of the repair of transfers. It was a regression of that change. A player
received a payment and travelled on, its shard lost both records, and `restore --from-replicas` paid it again.

**Cause.** The repair redelivered each message whose import was lost, although the target's kept copy was a later one.

**Fix.** A message whose target has left that shard in the lost records is not delivered again, and the restore prints it.

**Test.** `tests/system/reproductions/fixed/backup/repair_delivers_payment_twice.js`.

**The opposite loss.** If the target left before the message arrived, and the message was not passed on, its goods were
lost, as with 0.5.0. The logs did not order the two. An import of groups now has the sequences of the messages that its
source had imported by then, so a later message is delivered again
(`ForcedRecoveryTest.RepairDeliversAPaymentThatFollowedItsTargetsDeparture`).

**Cost.** One number for each shard in each import of groups. A message that lost records had imported before they sent
its target, and then refused, is still only printed if its return was not sent; its items go to a recovery account.
