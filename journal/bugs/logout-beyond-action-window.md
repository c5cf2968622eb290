# A logout behind 64 actions was never sent

- **Found by** an independent model tester of the changes to sessions.
- **Symptom.** With 65 pending actions and a stalled downlink, the character stayed online until its input timeout.
- **Cause.** A logout follows the last action, which waited for the window. The timeout of 5 s only closed the
  connection.
- **Fix.** At that timeout, both clients send a logout with `is_immediate`, which the gateway forwards at once.
- **Rejected.** Forwarding a waiting logout whenever its connection closes. A client that switches gateways closes it
  too, and would lose its results.
- **Tests.** `fixed/clients/logout_unsent_beyond_action_window.js` and
  `SessionSurvivalTest.LogoutIsSavedDespiteUnsentActionsAndAStalledDownlink`.
- **Cost.** One field of the client protocol.
