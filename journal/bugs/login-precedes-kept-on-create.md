# `on_login` preceded a failed `on_create`

- **Found by** an independent model tester of the game rules.
- **Symptom.** After the correction, `on_create` overwrote what `on_login` had saved.
- **Cause.** Logins waited only for kept logins and logouts.
- **Fix.** A login is kept while an `on_create` is, and retries it. Actions have [their own fix](action-precedes-kept-on-create.md).
- **Test.** `tests/system/reproductions/fixed/on_create/login_precedes_kept_on_create.js`, which failed before.
- **Cost.** A character gets no `on_login` while its `on_create` fails. Delaying only logins
  [let other calls overtake them](calls-overtake-kept-on-create.md).
