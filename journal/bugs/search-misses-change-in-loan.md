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

## Still open

A handler of another partition that reads the transaction's other changes can overtake the return
(`open/scripts/search_misses_loan_of_other_partition`). Two designs were worked out, but not built:

- Waiting for each lent ghost in the radius misses a teleport into it, and never ends for an object that is lent back to back.
- Asking every shard for its changed loans, as a query does, is complete. But the feeds must be probed after that answer, so each search
  after a border crossing or a message would take two rounds over all shards instead of one.
