# A hung console reported that it was healthy

- **Found by** an independent model tester of the console.
- **Symptom.** A sync of `console.sqlite` hung. No operation answered, and `/healthz` succeeded.
- **Cause.** The history's thread made the report, and not the main thread.
- **Fix.** The report has the time since the main thread's last poll, and every endpoint fails above 2 s.
- **Tests.** `hung_console_is_healthy.js`.
- **Cost.** None.
