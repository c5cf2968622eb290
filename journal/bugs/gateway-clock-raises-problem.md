# A gateway's clock offset raised a false problem

- **Found by** an independent model tester who followed the manual.
- **Symptom.** A gateway whose clock was 2 min ahead admitted players, but "refuses connections: the token has expired".
- **Cause.** The probe's token lasted 1 min, and that of the console's own login 1 h.
- **Fix.** Both last 1 h, so the probe fails only if the console can't log in. That problem then names the clock.
- **Tests.** `gateway_clock_raises_false_problem.js`, with 2 min and 2 h.
- **Cost.** None.
