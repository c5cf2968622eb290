# A discarded root lost the items that only it had

- **Found by** a model developer of the reconciliation, and measured by an independent model tester.
- **Symptom.** Random runs with two lossy forced recoveries kept 3 to 80 of 80 items. A replay of all four shards' logs gave
  the record that removed each item's last copy:

  | Build | Runs of 80 items | Release of an outbox entry | Discarded root | Discarded item |
  |---|---|---|---|---|
  | Before the reconciliation listed items | 4 | 105 | 9 | 0 |
  | Before this fix | 11 | 229 | 16 | 0 |
  | With this fix | 17 | 418 | 0 | 0 |

  A release removes the last copy if the destination has lost the import, or drops an entry that a recovered shard repeats.
  That took 0 to 79 items per run, since coupled characters travel as one group. It explains the spread between builds.
- **Cause.** `DiscardDuplicates` erased a root with its contents. The other copy lacks an item that the root gave away in a lost
  record, or received after the recovery.
- **Fix.** The contents go to a new recovery account with tick 0, so that no gateway or shard prefers them to another copy. Those
  that the arriving group has, or another shard lists, are then discarded. An account that the same record empties is removed.
- **Rejected.** Keeping the root: a duplicated character can block its player's login.
- **Tests.** `ItemThatADiscardedRootSentInALostRecordIsRecovered` and `ItemThatADiscardedRootReceivedAfterTheLossIsRecovered`.
  On real processes, the first case lost the item in both earlier builds; with the fix, `nimbara staff return` gave it back in 3 of 3 runs.
- **Cost.** At most one dormant account per discarded root. It may hold a duplicate of an item that no listing has: one in a loan,
  a deleted one, or one that a replaced root has passed on.
- **Open.** The discarded copy's money is lost (`KnownDefectDiscardedRootLosesMoneyThatOnlyItHas`), and so are the additional units
  of a stack that both copies have. A listing has neither balances nor quantities.
  `open/arriving_stack_replaces_larger_copy.js` shows an arriving copy with 1 unit that replaces one with 100.
- **Attempt, undone.** `recover_contents` also moved the discarded root's balance to the recovery account. That duplicates the whole balance
  after every lost export, even if both copies are equal, and `LostExportLeavesOnlyTheExportedCopy` failed. The difference of the two
  balances would need a new field in the listing and the record, and can't distinguish a lost payment from one that the other copy made later.
