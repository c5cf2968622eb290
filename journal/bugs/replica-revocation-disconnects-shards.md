# Revoking the replicas' credential disconnected the shards for good

- **Found by** an independent model tester who followed the manual.
- **Symptom.** `revoke --force`, which the error message suggested, succeeded. The shards then refused each other, and a
  player who crossed a border was in no shard.
- **Cause.** The log protected only the name of the caller, and applied revocations to links between shards, though not
  to those within one.
- **Fix.** The command and the leader refuse that name. A replica ignores such a revocation if an earlier release has
  saved it. Really revoking it would need a way to issue and roll out a second replica credential, which does not exist,
  so the manual's restore into a new cluster stays.
- **Tests.** `AdministrationTest.RefusesRevocationOfTheReplicasCredential`,
  `AdministrationTest.SavedRevocationDisconnectsNoReplica` and
  `fixed/operations/replica_revocation_disconnects_shards.js`.
