# A resumption or a delayed login registered an erased account

- **Found by** an independent model review of the code, and a model tester of earlier leads.
- **Symptom.** The account existed again after its erasure, without a login.
- **Cause.** Every request but a listing registered an unknown account. A timeout dropped only the requests that a stall
  of over 1 s had delayed.
- **Fix.** A resumption only lists. A registration needs the log index of an earlier reply to the same connection, with
  no erasure since.
- **Test.** `fixed/users/resumption_registers_erased_account.js`,
  `fixed/users/k13_short_stall_registers_erased_account.js`.
  `LoginQueueTest.AbandonedLoginRegistersNothingAfterAShortStall`.
- **Cost.** One more round trip to shard 0 at a user's first login.
