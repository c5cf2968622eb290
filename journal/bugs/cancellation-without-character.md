# A cancelled login can keep its slot (open)

- **Found by** an independent model tester of the clients.
- **Symptom.** For 45 s if its gateway has just failed, and for 10 s during a redirect.
- **Cause.** In the first case the new gateway does not know the character yet, and the session ends with the
  connection. In the second the client has no connection for its logout.
- **Not attempted,** for lack of time. The gateway would need a pending cancellation by account that outlives the
  connection, and the libraries would have to finish the dial before they end the session.
- **Tests.** `cancel_after_gateway_failure_keeps_slot.js` and `cancel_during_redirect_keeps_slot.js`, which are expected
  to fail.
