# An inspection lacked an added field

- **Found by** an independent model tester of the clients.
- **Symptom.** After an edit added a field, an open inspection did not show its default.
- **Cause.** The TypeScript client decoded the items again, but kept the former `inspection`. The C++ and C clients fill
  in no defaults.
- **Fix.** A new definition replaces `inspection`, and emits its event.
- **Tests.** `tests/typescript/session_test.js`.
- **Cost.** None.
