# An empty page disabled the limit on reply bytes

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** After an empty page, 256 pages of 250 kB were in flight, and a bystander waited over 5 s.
- **Cause.** The node only estimated the size from earlier pages.
- **Fix.** A query names the size that the node has reserved. A leader omits a larger page, and the node repeats the
  query with the full reservation.
- **Rejected.** Always reserving 256 KiB, which allows only 8 background queries in flight.
- **Tests.** `HandlerWaitTest.LargePagesAfterAnEmptyOneDelayNoBystander`: 369 ms, and 5,814 ms without the fix.
- **Cost.** One more round trip for a page that is a quarter larger than recent ones and above 16 KiB.
