# Starting over reinstated revoked join tokens

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `revoke`, the removal of `data/` and `up`, the revoked token's node opened a session.

**Cause.** Revocations are only in the log, and the new world kept the certificate authority.

**Fix.** A new world gets a new authority, as a restored one does. The certificates are replaced before `data/`
appears, so an interrupted run repeats the step. The token secret and the operator's TLS files stay, and nothing is
deleted.

A list of revocations in `credentials/` was rejected: it would miss those from another machine or an earlier
release.

**Tests.** `NewWorldAcceptsNoCredentialOfTheFormerOne` in `process/world_commands`.

**Cost.** After a reset, every other machine needs a new join token or a new copy of its credentials.
