# A tool's account `console:bridge` raised a false gap

- **Found by** an independent model tester of the operator's tools. It was a regression of the search for former
  databases.
- **Symptom.** The city's first order got status 503.
- **Cause.** Every account with the prefix counted as a database's.
- **Fix.** Only those with a database's 12 hexadecimal digits do.
- **Test.** `fixed/console/console_account_raises_false_gap.js`.
