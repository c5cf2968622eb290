# `search` found no items, and showed a deleted character as live

- **Found by** an independent model tester of the console, and a model tester in a browser.
- **Symptom.** The name of an item type found nothing. A deleted character looked like its user's playable one.
- **Cause.** The scan took only roots, and a summary had no field for a deletion.
- **Fix.** The scan takes every live object. Summaries get `status` from the user's row.
- **Test.** `fixed/console/search_omits_items_of_type.js` and `search_shows_deleted_character_as_live.js`
