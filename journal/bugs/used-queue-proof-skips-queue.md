# A used queue proof skipped the queue

- **Found by** an independent model tester.
- **Symptom.** A modified client presented its proof again after its logout, and overtook later logins.
- **Cause.** Nothing recorded the use of a proof.
- **Fix.** A proof names its character, which [saves the time of its login](../session-replacement.md#used-queue-proofs). In a
  world with `max_player_count`, a login writes the controller section.
- **Test.** `fixed/users/used_queue_proof_skips_queue.js`
