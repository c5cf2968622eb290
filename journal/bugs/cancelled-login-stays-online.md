# A cancelled login stayed online

- **Found by** an independent model tester.
- **Symptom.** After `logout()` before the first frame, the character kept its slot for 45 s.
- **Cause.** The clients only closed the connection.
- **Fix.** They send an immediate logout. The gateway repeats a cancellation of the nonce, and gives up the queue entry or the
  slot.
- **Test.** `fixed/users/cancelled_login_stays_online.js`, `LoginReplacementTest.LoginThatIsCancelledAtAnyTimeKeepsNoSlot`
