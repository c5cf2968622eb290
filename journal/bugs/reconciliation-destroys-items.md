# The reconciliation destroyed items and units

- **Found by** an independent model tester of the district fixes, as a regression of [the duplicated item's fix](forced-recovery-duplicates-item.md).
  A model developer found the third case.
- **Symptom.** Both copies of an item were discarded. A recipient lost 99 own units that it had merged. A sender lost 99 units that it had split off.
- **Cause.** The recovered shard reported the items of a root that it was about to discard as later copies. And a higher tick proves a
  duplicated id, but not that the later copy has the older one's units.
- **Fix.** A shard without a loss discards nothing for a listing. The recovered one discards only single units without money.
  A shard lists no items until its own reconciliation is complete. Items are discarded only in the second pass, and not once a root
  has turned out to stay duplicated: the copy that players use was otherwise emptied (`DuplicatedRootWithTheHigherEpochKeepsItsItem`).
- **Tests.** `fixed/reconciliation_discards_both_item_copies.js`, `reconciliation_discards_merged_units.js` and `reconciliation_discards_unsent_units.js`.
  The second reads the units through a third player, because the remaining duplicate blocks the recipient's results.
- **Cost.** More duplicates remain, as before the reconciliation listed items.
- **Open.** Random runs with two lossy recoveries kept 18 to 80 of 80 items before the reconciliation existed (13 runs), and 3 to 80 with this fix (6 runs).
  In the worst runs of both, 6 to 8 of 10 characters were in no shard.
  [A replay of such runs](discarded-root-loses-items.md) attributes nearly all of these losses to lost imports.
- **Wrong guess.** "imported object ... is in this shard already" does not block a link: the receiver discards its copy, and the source repeats the import.
