# `nimbara staff` trusted the issuer of the console's certificate

- **Found by** reading the code, and then reproduced.
- **Symptom.** With the console stopped, the command sent its token to another server at that address, whose certificate
  had the same issuer.
- **Cause.** It pinned the whole chain file, and verified no host name.
- **Fix.** The console saves only the chain's first certificate for it.
- **Tests.** `fixed/console/staff_trusts_certificate_issuer.js`.
- **Cost.** None.
- **Found by a model tester of the fix.** It skipped a certificate with the label `TRUSTED CERTIFICATE`, which the
  server accepts. Both now use one parser (variant `--trusted`).
