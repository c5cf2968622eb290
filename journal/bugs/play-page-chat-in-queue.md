# Enter in the chat box lost the position in the login queue

- **Found by** a model tester in a browser.
- **Symptom.** The page reloaded without its name.
- **Cause.** The form had no handler until the login was complete.
- **Fix.** Its default action is prevented from the start.
- **Tests.** `chat_in_queue_reloads_page.js`.
- **Cost.** None.
