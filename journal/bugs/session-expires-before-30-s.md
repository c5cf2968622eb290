# Sessions expired after 26 s offline

- **Found by** an independent model tester of the clients.
- **Symptom.** When the only gateway was down for 26 s, 12 to 18 of 25 standing players lost their sessions.
- **Cause.** The input timeout of 30 s counts from the last keep-alive, up to 5 s before the outage. The TypeScript
  backoff adds up to 4.8 s, and a browser up to 5 s.
- **Fix.** The timeout is 45 s. More keep-alives and redials would only have narrowed the gap, and browsers throttle
  failed dials.
- **Tests.** `LoginFailuresTest.SessionSurvivesThirtySecondsOfflineAndALateRedial`.
- **Cost.** A character whose client has crashed stays online 15 s longer.
