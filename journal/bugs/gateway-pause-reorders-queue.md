# A gateway's pause reordered the queue

- **Found by** an independent model tester.
- **Symptom.** After a pause of 13 s, a login from the middle got the free slot.
- **Cause.** The entries had expired, and the first repeated request found the queue empty.
- **Fix.** The return of an expired entry delays every grant by 2 s, at most once in 4 s. Keeping the entries was rejected: each
  of a dead gateway's would hold a slot for 10 s.
- **Test.** `LoginReplacementTest.QueueKeepsItsOrderAfterAPauseOfEveryGateway`
