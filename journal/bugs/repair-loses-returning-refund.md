# A repair lost a refund that had followed its sender

- **Found by** an independent model tester of the repair.
- **Symptom.** A player sent goods to another district and travelled there. The refused message came back through the first
  shard, and the second lost its records. The repair neither delivered nor printed the refund.
- **Cause.** Any lost sending of a message's id counted as passing on every import of it.
- **Fix.** A return arrives again if the shard has imported that id more often than it has sent it.
- **Test.** `fixed/backup/repair_loses_refund_that_followed_sender.js`
