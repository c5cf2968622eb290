# An account name shadowed an id

- **Found by:** a model review of the documented limits.
- **Symptom:** `--from 4012` took the cash of a player named 4012.
- **Cause:** The first of account, key and id won.
- **Fix:** One resolver serves the API and the commands, and refuses a text with several meanings. The search lists all of them.
- **Test:** `tests/system/reproductions/fixed/console/account_name_shadows_id.js`.
- **Cost and limits:** Such a text needs the prefix `id:` or `account:`.
