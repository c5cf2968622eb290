# A failover or a slow log prolonged a lost session

- **Found by** an independent model tester.
- **Symptom.** A character without a client stayed online for 80 s after a failover, and for over 90 s on a slow log.
- **Cause.** Each new leader and each late step restarted every input timer. A refused login did so too.
- **Fix.** A stall counts as one second, as the saved counter already did, and a login counts as input only if it applies. A
  first attempt missed the restart at a node's resumption.
- **Test.** `LostSessionTest`
