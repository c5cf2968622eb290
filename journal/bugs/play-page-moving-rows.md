# The play page's rows moved under the pointer and the digit keys

- **Found by** a model tester in a browser.
- **Symptom.** A double click bought two different items, and a key bought the next item after another player was
  faster.
- **Cause.** Clicks and keys named a position, and positions changed.
- **Fix.** The later clicks of a double click count only on the first one's item. An item of an open holder keeps its
  row, which stays empty for 5 s after it is gone.
- **Tests.** `tests/system/reproductions/fixed/play_page/double_click_hits_another_row.js` and `digit_key_buys_next_item.js`.
- **Cost.** Taking several items needs their own keys.
