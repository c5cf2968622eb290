# The return dialog hid a partial success

- **Found by:** a model tester in a browser.
- **Symptom:** A return from two holders failed for the second, and the dialog showed only that error.
- **Cause:** The error discarded the finished operations.
- **Fix:** The dialog keeps them, relabels their rows, and names both parts in the error.
- **Test:** `tests/system/reproductions/fixed/partial_return_shows_only_error.js`.
- **Cost and limits:** None.
