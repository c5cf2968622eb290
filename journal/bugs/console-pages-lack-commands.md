# The console's pages could not erase a user or extend a ban

- **Found by** a model tester in a browser.
- **Symptom.** The manual says that they have the API's functions.
- **Cause.** No button opened those dialogs.
- **Fix.** "Erase user" and "Extend ban" on the page of a player. As in the API, a shorter ban needs an unban first.
- **Tests.** `console_pages_mislead_staff.js`.
- **Cost.** None.
