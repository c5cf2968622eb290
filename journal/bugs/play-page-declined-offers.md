# Declined offers returned after a reload

- **Found by** a model tester in a browser.
- **Cause.** They were kept only in memory.
- **Fix.** The tab's storage keeps them.
- **Tests.** `tests/system/reproductions/fixed/play_page/declined_offer_returns_after_reload.js`.
- **Cost.** None.
