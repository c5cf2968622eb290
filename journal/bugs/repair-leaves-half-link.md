# A player stayed locked by half a link after a repair

- **Found by** `RandomRecoveryTest`, in 6 of 1,500 seeds, such as 1016 and 1623.
- **Symptom.** In the repaired city, a payment stayed pending. Its target could neither move nor act.
- **Cause.** A link to a borrowed group is saved as pending in both roots, and locks them until they meet. The repair
  kept one root's copy from before that transaction, or from after the link had ended. The node cancels such a link only
  once it has the other root, and a distant root never comes.
- **Fix.** After a gap, the repair cancels each pending link that the other root, or its copy in a loan, lacks.
  The simulator's repair now also runs that part, which needs game state, as the command does.
- **Tests.** `PendingLinkTest`, and those seeds.
- **Two other seeds** of that sweep fail by the test's own assumptions. In 1115, a surviving transaction had moved the
  last unit of the stack that the repair drops. In 1558, the survivor lacked the last entry that it had applied; by the
  code, a follower applies a committed entry before its own disk has it.
