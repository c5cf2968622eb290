# A lost message left an item in two shards

- **Found by** a model developer; an independent model tester of the recovery fixes found that it blocks a login.
- **Cause.** Only roots were compared. A gateway withholds a holder's private state while another feed has a later copy of one of its items.
- **Fix.** The reconciliation lists items with their ticks. A tick never decreases, so a higher one elsewhere proves a duplicate, even in
  a delayed answer. Either shard discards the older copy.
- **No fix is possible** for money and merged units: no shard's state records which message they came from.
- **Tests.** `ForcedRecoveryTest.LostMessageLeavesOnlyTheRecipientsItem`, `ItemThatChangesBeforeTheReconciliationReplacesTheRecipients`,
  `KnownDefectLostMessageDuplicatesItsMoney`, `fixed/duplicated_item_blocks_login.js`.
- **Cost.** Two listings of all objects per recovery. A discard closes the owner's session.
