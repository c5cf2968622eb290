# Each loan resent the inventory and froze the view

- **Found by** an independent model tester of the clients.
- **Symptom.** Ten payments from another district resent 1,000 unchanged items, and no object entered the view for 22 s.
- **Cause.** Items were compared by pointer, and a returned loan upserts them all. The downlink limiter's debt had no
  bound, so any large frame froze the view for 5 s per MB.
- **Fix.** Items are compared by the fields that are sent. The limiter forgets its debt after 1 s without capacity.
- **Tests.** `SessionSurvivalTest.UpsertOfUnchangedItemsResendsNothing` and `LargeFrameDelaysEntriesForOneSecondAtMost`.
- **Cost.** A connection with repeated frames above 200 kB can exceed the mean downlink limit by one such frame per
  second.
