# A logout with a pending action was never sent

- **Found by** an independent model tester of the session fixes, as a regression of them.
- **Symptom.** With a stalled downlink or continuous actions, `logout()` ended after 5 s and the character stayed
  online.
- **Cause.** The client and the gateway both waited without a limit for the last result to be read.
- **Fix.** Clients send the logout at once. The gateway ignores later actions, and waits at most 4 s for the
  acknowledgement.
- **Tests.** `tests/system/reproductions/fixed/clients/logout_unsent_with_pending_action.js`.
- **Cost.** A client that reads nothing for 4 s gets its last results only at its next login.
