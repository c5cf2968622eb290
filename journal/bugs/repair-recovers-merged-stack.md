# A repair recovered a stack that lost records had merged

- **Found by** an independent model tester. It was a regression of [the recovery of visitors' items](repair-lost-items-of-visitors.md).
- **Symptom.** Bob got 4 apples, merged them into his 10 and left the district, all in lost records. After
  `restore --from-replicas` he had 14, and a recovery account had 4 more.
- **Cause.** The repair followed ids only. A merge deletes an id and keeps its units. The older rule for an item that only
  a dropped holder has made the same mistake.
- **Wrong guess.** That the repair can't decide, because the logs are the same if Bob gave the gift away and got 4 other
  apples. It need not decide: whoever gave him those has them again, so recovering the gift duplicates units there too.
- **Fix.** `GoodsLedger` compares each type's units with what the surviving records account for. A stack on its way to a
  recovery account loses as many units as both that surplus and the growth of equal, existing stacks cover.
- **Rejected.** Using the whole surplus. A new item that lost records have minted would then displace a recovered one, which is
  the older loss (`NewStackDisplacesNoRecoveredOne`).
- **Cost.** If lost records have minted units and merged them into a stack that left, those count against an equal recovered stack.
  The total is then as if that mint were lost, like the other lost records. A merge that a split follows is only partly
  recognized, and the rest is [a printed surplus](repair-changes-totals.md).
- **Tests.** `fixed/backup/repair_recovers_merged_stack.js`; `RepairRecoversNoStackThatLostRecordsHaveMerged` and
  `RepairRecoversTheUnmergedPartOfAStackOfADroppedHolder` of `ForcedRecoveryTest`.
