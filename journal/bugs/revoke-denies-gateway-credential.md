# `revoke` did not know the gateways' shared credential

- **Found by** an independent model tester who followed the manual.
- **Symptom.** It said that the directory had not issued `credentials/gateway`. `revoke gateway --force` printed
  "Revoked", and changed nothing.
- **Cause.** It knew only join tokens and connected nodes, and a shared credential has a random suffix.
- **Fix.** It reads the names of the roles' certificates. For a role's name it fails, and prints the credential's name.
  Taking the role for that name was rejected, because a slip would end all gateways of `up` for good.
- **Tests.** `MachinesTest.RevokedNodeLosesItsObjectsAndCannotReturn` and
  `fixed/operations/revoke_denies_gateway_credential.js`.
