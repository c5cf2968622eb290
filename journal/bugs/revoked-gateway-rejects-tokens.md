# A revoked gateway blocked the console and rejected valid logins

- **Found by** an independent model tester of the operator's procedures.
- **Symptom.** After `revoke` and a new `token_secret`, 7 of 7 staff commands stayed pending, and 4 of 10 logins ended
  as `token_rejected`.
- **Cause.** The revoked gateway kept listening, and checked tokens with its former secret.
- **Fix.** The replicas' refusal says that the credential is revoked. The gateway then closes every player connection as
  unavailable.
- **Rejected.** Exiting, since a supervisor would restart it.
- **Tests.** `fixed/console/revoked_gateway_blocks_console.js`.
- **Cost.** One field of the peer protocol.
- **Still open.** A gateway that is cut off from the log can't learn of its revocation
  (`open/cut_off_revoked_gateway_rejects_logins.js`). If it reported every bad token as unavailable, an expired token
  would get a timeout instead of its reason during any outage.
