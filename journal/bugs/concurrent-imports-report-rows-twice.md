# Concurrent imports both reported the same rows

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** Two imports of 10,000 cash printed 18,976 together.
- **Cause.** The totals were those of the first plan.
- **Fix.** They count the records that the log has accepted. A rejected record may be the repetition of an accepted
  one, so each record saves a key of its own, which the import then looks up.
- **Failed attempt.** The first fix counted a repeated record if all of its rows existed. Two imports that raced during a
  leader change then both counted it.
- **Test.** `ImportTest.CountsOnlyItsOwnRows`.
- **Cost.** 17 bytes in shard 0 for each record, which has up to 256 rows.
