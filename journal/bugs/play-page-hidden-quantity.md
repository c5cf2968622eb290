# A long name hid a stack's quantity

- **Found by** a model tester in a browser.
- **Cause.** The quantity was inside the clipped element.
- **Fix.** It is an element of the row.
- **Tests.** `tests/system/reproductions/fixed/play_page/long_name_hides_quantity.js`.
- **Cost.** None.
