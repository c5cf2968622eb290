# A changed loan that can't return blocks the searches near its root

- **Found by** an independent model tester, as a regression of [the wait for changed loans](search-misses-change-in-loan.md).
- **Symptom.** Two districts are cut off from each other while a repainted car's loan is on its way back. A player logs in to a third district, and
  its search near the car ends as `unavailable`. Before that fix it answered, with the former colour.
- **Cause.** The node can't tell whether an arrived object has read the borrower's changes, so each arrival makes its search wait for the restore.
- **Open.** The wait replaces a wrong answer, so the fix stays. The search could show the loan's state instead, if the pages had whole public
  sections. That was not attempted.
- **Test.** `open/scripts/cut_loan_blocks_search`.
