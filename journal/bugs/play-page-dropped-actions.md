# The play page dropped pending actions with only a toast

- **Found by** a model tester in a browser.
- **Symptom.** After a cut of a minute, although the page had promised that they would run.
- **Cause.** The session's end rejects them, and the page treated that like any refusal.
- **Fix.** The page lists each until it is dismissed, and its notice names the condition.
- **Tests.** `play_page_misleads_player.js`, which ends the session by a second login.
- **Cost.** None.
