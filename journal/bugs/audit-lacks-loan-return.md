# The audit reported a loan that the log had returned

- **Found by** a run of `AuditTest.DistrictsAreSafeUnderFaults`.
- **Symptom.** 37 violations, starting with "an import has a group or a message that no shard has sent".
- **Cause.** From rules version 4, the log returns a loan whose borrower has left. The audit's model lacked that rule.
- **Fix.** The model returns such a loan at its import, or at the borrower's seal. The same record then passes.
- **Test.** The audit itself, in runs in which a borrower leaves.
- **Cost.** None; the product is unchanged.
