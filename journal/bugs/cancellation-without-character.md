# A cancelled login kept its slot

- **Found by** an independent model tester of the clients.
- **Symptom.** For 45 s if its gateway had just failed, and for 10 s during a redirect.
- **Cause.** In the first case the new gateway did not know the character yet, and the session ended with the
  connection. In the second the client had no connection for its logout.
- **Fix.** The gateway looks up the character after the connection has ended, and then cancels the login's nonce. A library
  that has sent a hello and has no usable connection finishes its next dial, and sends the cancellation there.
- **Rejected.** Freeing the slot at the redirect, which would send every redirected login back to the queue.
- **Cost.** Such a `logout` ends the session after that dial, or after 5 s, instead of at once.
- **Tests.** `cancel_after_gateway_failure_keeps_slot.js` and `cancel_during_redirect_keeps_slot.js`
- **A fault of the first version,** found by reading it: the lookup trusted the character of the hello, so a client could save a
  refusal in another user's character. It now takes only one that shard 0 lists for the account. Test:
  `cancellation_names_foreign_character.js`.
- **A queued login** kept its entry if another gateway sent the cancellation, as an independent model tester showed. Shard 0 compared only the
  connections. The cancellation now has the arrival of the client's queue proof, which identifies the entry. Test:
  `cancel_after_gateway_failure_keeps_queue_entry.js`.
  At first every cancellation had the arrival, and a model tester showed that one then erased the entry of the character's second device, which
  shares it. Only a connection whose proof is not checked yet sends it now (`cancellation_erases_other_devices_entry.js`). If such a
  cancellation meets a second device, that one regains its position at its next refresh.
