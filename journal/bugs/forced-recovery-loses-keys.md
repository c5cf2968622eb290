# Shard 0 lost keys, registrations and claims

- **Found by** a model developer (claims), and by an independent model tester of the recovery fixes.
- **Symptom.** A key was granted twice, an account got a second character, and a claim never ended.
- **Cause.** Nothing rebuilt the directory from the objects in other shards.
- **Fix.** The reconciliation restores keys, open claims, and the tombstones of roots that the shard has created. A saved flag holds back
  registrations and claims until it ends, also across leader changes. Repeating the notices through each outbox was rejected: a claim's
  two notices toggle its state, and the directory could not tell when the last one had arrived.
- **Tests.** In `ForcedRecoveryTest`: `ClaimThatTheDirectoryLostIsDecided`, `LostGrantIsNotRepeatedWhileItsOwnersShardIsDown` and
  `AccountKeepsTheCharacterOfALostRegistration`. The last replaces a test that expected the second character; `DuplicateKeyTest` keeps
  its other assertions. Also `fixed/lost_key_grant.js` and `fixed/lost_registration_keeps_first_session.js`.
- **Cost.** Two record types. After a recovery of shard 0, new accounts and claims wait for every shard, and for at least 1 s.
