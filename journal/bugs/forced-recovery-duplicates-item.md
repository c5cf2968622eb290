# A lost message left an item in two shards

- **Found by** a model developer; an independent model tester of the recovery fixes found that it blocks a login.
- **Cause.** Only roots were compared. A gateway withholds a holder's private state while another feed has a later copy of one of its items.
- **Fix.** The reconciliation lists items with their ticks. A tick never decreases, so a higher one elsewhere proves a duplicate, even in
  a delayed answer. The recovered shard discards its copy if that is older, and a single unit without money.
- **Undone.** At first either shard discarded the older copy, whatever its quantity, which [destroyed goods](reconciliation-destroys-items.md).
  So stacks, and items that change before the reconciliation, stay duplicated, and can still block a player.
- **Open.** An independent model tester of these fixes found that an item in a loan stays duplicated too (`open/lent_item_escapes_reconciliation.js`).
  A lender that has lost the lend drops the loan, so the discarded copy could be the only one. 0cee08c therefore listed such items for every
  shard but the lender's. It was undone: a model tester showed that `lender_shard` is outdated once the lent root has changed shard, and
  both copies were then lost (`fixed/moved_lender_loses_both_item_copies.js`).
- **No fix is possible** for money and merged units: no shard's state records which message they came from.
- **Tests.** `ForcedRecoveryTest.LostMessageLeavesOnlyTheRecipientsItem`, `KnownDefectItemThatChangesBeforeTheReconciliationExistsTwice`,
  `KnownDefectLostMessageDuplicatesItsMoney`, `fixed/duplicated_item_blocks_login.js`.
- **Cost.** Two listings of all objects per recovery. A discard closes the owner's session.
