# A login during a loan dropped the unread results

- **Found by:** a sweep of the simulator, seed 10163, on four shards.
- **Symptom:** A client that passed its unanswered actions to a new session never got the results of those that had run, if its character was lent at that login.
- **Cause:** A regression of letting a lent character log in. That first frame marked the retained results as sent, without containing them.
- **Fix:** It contains them. The checker also accepted an incomplete inventory only at a client's first login; it now does at each login during a loan.
- **Test:** `LentCharacterTest.LoginReceivesTheUnreadResultsOfTheFormerSession`.
- **Cost:** None.
