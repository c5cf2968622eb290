# The encoding of a secret's file changed the key

- **Found by** an independent model tester of the manual.
- **Symptom.** With a byte order mark in `token_secret`, the manual's signer and Nimbara computed different signatures.
  UTF-16 token and webhook secrets were accepted, with the same effect.
- **Cause.** Two readers used the file's bytes, and only the webhook's removed the mark.
- **Fix.** Both use `net::parse_secret`, which removes the mark and refuses UTF-16. Join tokens pass through it too;
  otherwise a gateway with an existing one would disagree with the upgraded console.
- **Rejected.** Requiring valid UTF-8: a secret of random bytes works today. Decoding UTF-16: a signer that uses the
  bytes works today, and would fail without a message.
- **Tests.** `CredentialsTest.IgnoresAByteOrderMarkInTheTokenSecret`, `RefusesAUtf16TokenSecret` and
  `ConfigurationTest.NamesTheLineAndTheCause`.
- **Cost.** Deployments with such files have an upgrade step. One in 32,768 binary secrets starts like UTF-16, and is refused.
- **A regression**, found by an independent model tester. A file is parsed twice and an old join token once, so they disagreed on a
  secret with two marks. `parse_secret` now removes every leading mark. Test: `FileAndJoinTokenAgreeOnASecretWithTwoByteOrderMarks`.
