# A POST waited up to 20 s

- **Found by** an independent model tester of earlier leads.
- **Symptom.** 202 after 18 s.
- **Cause.** The waits for a return's lock, the login and the result each had their own 10 s.
- **Fix.** A request has one deadline.
- **Tests.** `tests/system/reproductions/fixed/console/post_waits_past_10_s.js`.
- **Cost.** A request that is sent late gets 202 sooner.
