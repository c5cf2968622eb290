# A lost message left an item in two shards

- **Found by** a model developer; an independent model tester of the recovery fixes found that it blocks a login.
- **Cause.** Only roots were compared. A gateway withholds a holder's private state while another feed has a later copy of one of its items.
- **Fix.** The reconciliation lists items with their ticks. A tick never decreases, so a higher one elsewhere proves a duplicate, even in
  a delayed answer. The recovered shard discards its copy if that is older, and a single unit without money.
- **Undone.** At first either shard discarded the older copy, whatever its quantity, which [destroyed goods](reconciliation-destroys-items.md).
  So stacks, and items that change before the reconciliation, stay duplicated, and can still block a player.
- **Loans.** An independent model tester of these fixes found that an item in a loan stayed duplicated too (`fixed/lent_item_escapes_reconciliation.js`).
  Such items are now listed, except for their lender: if it has lost the lend it drops the loan, so its copy is the only one.
  If the lender is recovered too and loses both the item's import and the lend, the item is lost, as after any lost import.
- **No fix is possible** for money and merged units: no shard's state records which message they came from.
- **Tests.** `ForcedRecoveryTest.LostMessageLeavesOnlyTheRecipientsItem`, `KnownDefectItemThatChangesBeforeTheReconciliationExistsTwice`,
  `KnownDefectLostMessageDuplicatesItsMoney`, `fixed/duplicated_item_blocks_login.js`.
- **Cost.** Two listings of all objects per recovery. A discard closes the owner's session.
