# A repair changed the totals of money and units

- **Found by** the model that wrote the repair.
- **Symptom.** In lost records A pays B 10, and one of them leaves the district. If A leaves, the repaired city had 10 too
  little. If B leaves, it has 10 too much. Units of stacks behave alike. Nothing printed the difference.
- **Cause.** The repair keeps the later copy of the one that left, and the earlier state of the other.
- **Wrong guess.** That the right total is unknown. Each surviving log conserves goods, so the states, plus the entries that
  were sent and not imported, less those that were imported and not sent, are what the surviving records have minted and not burnt.
- **Fix of the loss.** `GoodsLedger` computes that sum for money and for each type. A recovery account gets what the repaired city
  lacks, since no log names the payee. Units become new stacks, split from the sent stacks that have shrunk. A surplus is printed.
- **Tests.** `ForcedRecoveryTest.RepairRecoversWhatALeavingPlayerHasGivenInLostRecords`. `RandomRepairTest` runs payments, gifts, loans,
  merges and journeys, and expects the initial totals plus exactly the printed surplus. It passed seeds 1 to 599.
- **Cost.** What lost records have burnt from a holder that left reappears in a recovery account. The repair keeps a
  table entry for each object.
- **Regression.** A tester of that fix got a recovered stack with the id of a character that lost records had registered. Only a forced recovery had
  skipped those ids, and the restore did so after the repair. It now does so before (`fixed/backup/recovered_stack_reuses_character_id.js`).
- **Erased fields.** That tester also got recovered units with a personal field of their erased holder, from a copy that preceded the erasure. A whole
  recovered item had it before this change too. The restore now erases each recovered item for every root that any copy of it had
  (`fixed/erasure/recovered_stack_revives_erased_field.js`).

## Why the surplus stays

`AmbiguousLossTest` runs two cities. In one, lost records pay B 10 from A; in the other they mint 10 for B. The surviving
transactions and imported objects are equal, and the true totals are 200 and 210. A repair is a function of those, so it is wrong in
one of the two: it keeps a duplicate, or it takes away a wage that a surviving record has. With C as the payer instead of A there is
a third such city, so even a known total would not tell whom to charge once B has spent the money. A sent stack that was split off and
one that was minted are the same pair for units.

Only more data could tell them apart, and it would have to name the payer, and whoever had paid that payer in lost records.
That is a copy of the shard's transfers outside the shard. The continuous backup is such a copy, and its restore is exact.
Sending one with each import was not built.

`KnownDefectRepairDuplicatesALostLocalPaymentThatCrossedAGap` is expected to fail. If a log is trimmed past an unmatched
entry, the sum is unknown. The repair then changes no total, and prints that.
