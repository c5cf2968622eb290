# Concurrent imports both reported the same rows

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** Two imports of 10,000 cash printed 18,976 together.
- **Cause.** The totals were those of the first plan.
- **Fix.** They count the records that the log has accepted. A rejected record counts if a leader change has repeated
  it, and all of its rows exist.
- **Test.** `ImportTest.CountsOnlyItsOwnRows`.
- **Cost.** If two imports race during a leader change, both may count that one record.
