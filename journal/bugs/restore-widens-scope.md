# A restore widened an integration's scope

**Found by.** An independent model tester of the leads.

**Symptom.** After `restore --at`, an integration invoked an action that `staff scope` had
withdrawn.

**Cause.** Only token hashes were compared with the newest file.

**Fix.** The scope is the intersection of the restored and the newest one, prefixes included.
Members are matched by name and role, since `staff reissue` changes the hash.

**Test.** `RestoredAccessTest.IntegrationGetsTheIntersectionOfItsScopes`.

**Rejected options.** Taking the newest table as it is would keep a widening that the restore is
meant to undo.

**Cost.** None.
