# An object just created in another district read as absent

**Found by** an independent model tester of the districts: 20 of 20 new cars had `exists == false` in the next action.

**Cause.** The creating batch seals the object, so the next handler asks the leader, which had not applied that batch yet.

**Fix.** For an id above its session's saved counter, the leader answers after the records that it has already proposed.
Waiting until the id is used was rejected: a client can name such an id.

**Test.** `ExistenceTest.ObjectThatTheUnsavedBatchCreatesInAnotherDistrictExists`.

**Cost.** Up to one commit for such a request.
