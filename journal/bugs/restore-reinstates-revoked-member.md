# A restore reinstated a revoked member

**Found by.** An independent model tester of the known bugs.

**Symptom.** An administrator who was revoked after the backup minted money in the restored city.

**Cause.** The restore kept the token hashes, and no backup can know a later revocation.

**Fix.** A restore invalidates every token, as it does those of players. The members stay, because
idempotency keys belong to their names. `staff reissue` gives a new token. A member without one has
text in `token_hash`, which equals no blob, so the schema is unchanged.

**Test.** `RestoredAccessTest.MemberNeedsANewToken`, and `tests/console/backup_test.js`.

**Rejected options.** A warning leaves the token working. Deleting the members loses their roles and
scopes.

**Cost.** After a restore, staff and integrations have no access until the operator issues tokens.
