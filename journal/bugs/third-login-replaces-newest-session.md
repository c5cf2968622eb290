# A third login replaced the newest session

- **Found by** an independent model tester.
- **Symptom.** After a page reload, that session was replaced instead of the older one.
- **Cause.** Shard 0 ordered sessions by their slots, which a further login keeps.
- **Fix.** That login raises the character's ticket. The character's shard answers a replacement with an older ticket with the
  new one, and shard 0 chooses again. Renewing the slot was rejected, because a refused login would have changed the order.
- **Test.** `LoginReplacementTest.ThirdLoginReplacesTheSessionThatBeganFirst`
