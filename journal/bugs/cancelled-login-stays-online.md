# A cancelled login stayed online

- **Found by** an independent model tester.
- **Symptom.** After `logout()` before the first frame, the character kept its slot for 45 s.
- **Cause.** The clients only closed the connection.
- **Fix.** They send an immediate logout. The gateway repeats a cancellation of the nonce, and gives up the queue entry or the
  slot.
- **A first attempt** sent nothing before shard 0's first reply, so the slot stayed for 10 s. A tester of the fix found that
  (`fixed/users/early_logout_keeps_slot.js`).
- **Test.** `fixed/users/cancelled_login_stays_online.js`, `LoginReplacementTest.LoginThatIsCancelledAtAnyTimeKeepsNoSlot`
