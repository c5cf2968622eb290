# The Chat filter omits the latest chat

- **Found by:** an independent model tester.
- **Symptom:** After 2,000 transfers, the Events page's Chat filter shows no entries.
- **Cause:** The page counts its 2,000 entries before the name filter.
- **Fix:** At its first load the page widens its search until it has 200 entries.
- **Test:** `tests/system/reproductions/fixed/history/chat_page_omits_latest_chat.js`.
- **Cost and limits:** Up to three more searches per load. Names have no index, so the search ends 128,000 entries back.
