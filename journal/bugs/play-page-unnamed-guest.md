# A named guest replaced the unnamed guest of a tab

- **Found by** a model tester in a browser.
- **Cause.** `?name=` overwrote the stored name.
- **Fix.** Only a generated name is stored.
- **Tests.** `tests/system/reproductions/fixed/play_page/named_guest_replaces_unnamed_guest.js`.
- **Cost.** None.
