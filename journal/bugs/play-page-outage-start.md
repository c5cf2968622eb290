# The play page queued actions early in an outage

- **Found by** a model tester in a browser.
- **Symptom.** A purchase, and the key K, took effect after the restart.
- **Cause.** Only 1.5 s without a saved move counted as an outage, and K checked nothing.
- **Fix.** A lost gateway counts at once. K checks before and after its three measuring actions.
- **Tests.** `tests/system/reproductions/fixed/play_page/purchase_queued_while_reconnecting.js` and `kill_key_queued_during_outage.js`.
- **Cost.** None.
