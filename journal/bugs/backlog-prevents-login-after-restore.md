# A backlog prevented every login after a restore

- **Found by** an independent model tester.
- **Symptom.** The login ended as `protocol_error`.
- **Cause.** The clients took a backlog above the character's sequence for a malformed message.
- **Fix.** They drop it, and report each action as unavailable. Renumbering was rejected: the actions may depend on the lost
  ones, and the same backlog could apply twice.
- **Test.** `fixed/clients/backlog_prevents_login_after_restore.js`
