# The Chat filter omits the latest chat

- **Found by:** an independent model tester.
- **Symptom:** After 2,000 transfers, the Events page's Chat filter shows no entries.
- **Cause:** The page counts its 2,000 entries before the name filter.
- **Fix:** None, and not attempted. The feed reads only forwards, and names have no index.
- **Test:** `tests/reproductions/open/chat_page_omits_latest_chat.js`.
- **Cost and limits:** The player's history has the chat.
