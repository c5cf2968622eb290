# An erasure undid a member's revocation

**Found by** an independent model tester of the erasure's fixes. It was a regression of the rewrite beside the database.

**Cause.** The rewrite copies the database, and then copies it back, without a lock in between. That is right for the
history's one writer, but `staff revoke` and other commands write to `console.sqlite` from their own processes.

**Fix.** The console's database gets a plain `VACUUM` again, which is one transaction. Its temporary copy is in memory, so
it needs no space in the temporary directory.

**Test.** `tests/system/reproductions/fixed/erasure/erasure_undoes_revocation.js`.

**Cost.** An erasure needs memory of the staff log's size.
