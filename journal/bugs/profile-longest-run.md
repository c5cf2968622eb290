# profile reported a longest run from before its period

- **Found by** independent model testers of scripts and of the console.
- **Symptom.** The longest run exceeded the total time of the period.
- **Cause.** Nodes reported one maximum since their start, which can't be subtracted.
- **Fix.** They report each run that is longer than all later ones, with its number. The first of those in the period is
  its maximum.
- **Tests.** `fixed/handlers/profile_reports_earlier_longest_run`.
- **Cost.** About ln(n) entries per handler in a heartbeat. Beyond 64, the closest pair is merged, so the result can be
  slightly low.
