# A throttled leader stayed after its predecessor's crash

- **Found by** an independent model tester of the fixes to the log.
- **Symptom.** For 10 minutes after a leader was killed during a large message, a leader with slow links was
  not replaced.
- **Cause.** Any term change during a partial message counted as the
  [replacement of a slow leader](throttled-leader-stays.md).
- **Fix.** It counts only if that message continues after the term change. Checking only for a lost
  connection would have missed a power loss.
- **Test.** `ReplicaPeersTest.LeaderWithSlowLinksIsReplacedAfterACrashDuringAMessage`, which failed before.
- **Cost.** None. A second throttled leader within 10 minutes still stays.
