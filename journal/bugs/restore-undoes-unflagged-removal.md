# A restore undid a removal from the allowlist that 0.3.0 had saved

- **Found by** an earlier model review, which left it as a limit.
- **Symptom.** A city of 0.3.0 was restored, a client removed a user from the allowlist before that city's first backup, and a
  second restore from the same directory let the user in again.
- **Cause.** A missing grant in a later cluster may also mean that its cut preceded the grant. Accounts of 0.3.0 have no flag for a
  removal, and the staff log has no command of a client.
- **Fix.** If the restored staff log and the later one end with the same grant, the later cluster has had it, so its absence is a removal.
- **Test.** `RestoredAccessTest.KeepsAnUnloggedRemovalOfAnEarlierReleaseAfterALoggedGrant`.

## A grant that a client has made too

- **Fix.** If the restored state is of 0.3.0, and a later cluster lacks a grant without a flag or a logged command, the restore reads the
  history in that cluster's full files. An executed allowlist command after the cut, for an account that is not allowlisted, ends in a removal.
- **Test.** `UnflaggedRemovalTest`. It writes the entry in the form that the source of 0.3.0 has; no program of 0.3.0 was run.
- **Cost.** A temporary copy of those histories, only in that case.
- **Still open** if those files have no history, or it has dropped the event. Take a later cluster that was restored from before the grant,
  and one from after it with a client's removal. Both have an account without the grant and without a flag, and the same staff log, whose
  `restore` entry has no cut. The states of 0.3.0 have no leader starts. Ticks and action sequences don't decide it, since any payment or
  action raises them too. The first needs the grant kept, and the second removed. The restore keeps it, and warns with the character's id.
