# A restore undid a removal from the allowlist that 0.3.0 had saved

- **Found by** an earlier model review, which left it as a limit.
- **Symptom.** A city of 0.3.0 was restored, a client removed a user from the allowlist before that city's first backup, and a
  second restore from the same directory let the user in again.
- **Cause.** A missing grant in a later cluster may also mean that its cut preceded the grant. Accounts of 0.3.0 have no flag for a
  removal, and the staff log has no command of a client.
- **Fix.** If the restored staff log and the later one end with the same grant, the later cluster has had it, so its absence is a removal.
- **Test.** `RestoredAccessTest.KeepsAnUnloggedRemovalOfAnEarlierReleaseAfterALoggedGrant`.
- **Still open** if a client has made the grant too. The later cluster's cut would decide it, but states of 0.3.0 have no leader starts
  from which to derive it. Only that cluster's history has the commands, if its backup has one; reading them was not tried.
