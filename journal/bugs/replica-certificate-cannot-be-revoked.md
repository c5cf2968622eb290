# The replicas' certificate could not be revoked

- **Found by** reading the design; it was a documented limit, whose remedy was a restore into a new cluster.
- **Cause.** A process trusted only the first certificate of `authority.crt`, so a running city could not change its authority.
- **Fix.** It trusts all of them, and a join token carries all. The manual has the steps that replace the authority while the
  city runs, with its data.
- **Rejected, by reasoning.** A revocation by name in the log. Its holder can vote, and can pose as a replica to a node or
  gateway, which has no disk and learns revocations only from replicas. `revoke` therefore still refuses that name.
- **Test.** `fixed/operations/replica_certificate_cannot_be_revoked.js`.
- **Cost.** Three restarts of each replica, and two new sets of join tokens.
