# A script event showed as a transfer

- **Found by:** an independent model tester.
- **Symptom:** The console showed a script event named `transfer.*` as a transfer of "$NaN".
- **Cause:** It selected the description by the name alone.
- **Fix:** A transfer must also have an item, a source or a destination, which no event has.
- **Test:** `tests/system/reproductions/fixed/history/script_event_shows_as_nan_transfer.js`.
- **Cost and limits:** Filters by name still list such an event among the transfers.
