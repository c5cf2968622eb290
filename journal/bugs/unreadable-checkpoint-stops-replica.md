# An unreadable checkpoint ended the replica at every start

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** A read that failed with EIO was fatal, whereas wrong bytes were not.
- **Cause.** Only a checksum failure counted as damage, and the read was outside the `try`.
- **Fix.** A read that fails with EIO throws `DamageError`, for checkpoints, segments, the identity and backup files
  alike. Other errors, such as missing permissions, stay fatal, since they could make every replica discard its files.
- **Test.** `fixed/replicas/unreadable_checkpoint_stops_replica.js`.
