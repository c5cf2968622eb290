# A search missed a change of a borrowed object

- **Found by** an independent model tester of the client record.
- **Symptom.** An action teleported a car from a distant district to its actor. The actor's next search found it in the garage.
- **Cause.** The change is saved in the loan, and no feed has it until the lender's restore.
- **Fix.** A partition remembers what its transactions have visibly changed in loans. A search that such a change affects also reads the
  cells around the lent position. While the ghost there is still lent to the same root, the remembered state replaces it.
- **Failed attempt.** Taking the changed root from the store at the commit, when the loan is already closed and the store has no copy.
- **Rejected.** Borrowing the object again, which takes a round trip for each and counts toward the limit of parties.
- **Regressions,** by a model tester of the fix. A later loan to the same root revived the remembered state, and it hid the partition's later
  teleport of the arrived root. Either arrival now ends it (`second_loan_revives_old_change`, `loan_change_hides_later_teleport`).
- **Tests.** `fixed/handlers/search_misses_change_of_borrowed_object`.
- **Cost.** Such a search waits for one probe of the feeds.

## The change of another partition

- **Symptom.** A handler of a third district read a transaction's other changes, and its search still had the car's former
  colour or position. Those changes had overtaken the loan's return.
- **Fix.** Once something has arrived that a run reads, its search needs a later query of all shards for their changed loans,
  including those in transit. It waits until each listed loan that affects it is restored, and then probes the feeds. The searches
  of a node share these queries (`ChangedLoanTracker`).
- **First attempt.** The node asked its own leader, as for an index. Then a search waited while two shards were cut off from each other, and two
  tests of `GhostInTransitTest` failed. It now asks each leader over the link of its feed, and merges the pages itself.
- **Rejected, by reasoning.** Waiting for each lent ghost in the radius misses a teleport into it, and never ends for an object
  that is lent back to back. Showing the listed state instead of waiting needs the loan's id in the ghost; without it, a second
  loan revives the change, as above.
- **Regression,** by a model tester of the fix. Two searches each kept a changed loan that the other waited for, until their pins expired. A
  waiting search now requests that root, which recalls the loan by age (`searches_wait_for_each_others_loans`).
- **Test.** `fixed/handlers/search_misses_loan_of_other_partition`, also with `--move` for a teleport and a deletion.
- **Cost.** With several shards, the first search after an arrival, a message or a query takes a further round trip, with a commit in
  each shard. A search near a changed object waits for as long as its loan can't return. One shard pays nothing.
