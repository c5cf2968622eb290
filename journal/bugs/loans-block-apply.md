# Continual loans of a player blocked apply

- **Found by** an independent model tester of the client record.
- **Symptom.** `apply` timed out although the first restore had updated the character.
- **Cause.** The node counted the root as outdated until it happened to be unlocked during a progress report.
- **Fix.** The update at the restore ends that.
- **Tests.** `fixed/world_edits/loans_block_apply`.
- **Cost.** None.
