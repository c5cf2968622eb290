# A waiting search missed a later loan of its own partition

- **Found by** an independent model tester of [the fix for other partitions](search-misses-change-in-loan.md), with a random load on slow links.
- **Symptom.** In 6 of 1,539 checks, a handler read a player's record of a car's paint count, and its search had the count before.
- **Cause.** A search ignored the loans that had arrived after its job's start, as if it could have read nothing that follows them. But its rerun
  reads the present state of the partition's own objects, while the ghost may still precede that loan.
- **Fix.** The change in such a loan replaces the ghost. If the root has come again since, the search waits for the feeds.
- **Tests.** `fixed/handlers/waiting_search_misses_later_loan`, which failed in both runs without the fix. The tester's load then had no stale answer in
  937 checks. That is too few to exclude a second cause.
