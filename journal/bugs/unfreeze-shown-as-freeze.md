# The history shows an unfreeze as a freeze

- **Found by:** an independent model tester.
- **Symptom:** Opposite commands have equal entries.
- **Cause:** The staff events omit the command's boolean argument.
- **Fix:** The events of `freeze`, `allowlist` and `set_membership` have `enabled`, and the console shows "off" if it is false.
- **Test:** `tests/system/reproductions/fixed/history/history_shows_unfreeze_as_freeze.js`.
- **Cost and limits:** Entries of earlier releases lack the field.
