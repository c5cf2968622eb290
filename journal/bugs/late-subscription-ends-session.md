# A cancelled login of a second character ended a later session

- **Found by** an independent model tester of the clients.
- **Symptom.** After a stalled link resumed, the first character's session ended as `replaced`.
- **Cause.** A further character's subscription ended any login of the first, which might have no slot.
- **Fix.** No character subscribes. The first one gets a slot when its user creates the second.
- **Test.** `fixed/users/late_access_subscription_ends_session.js`.
