# Events below a lost event's index were not delivered

- **Found by** a model developer.
- **Cause.** A forced recovery reuses log indexes. Other leaders, gateways and clients took the new events for repetitions.
- **Fix.** A stream's index has the shard's number of recoveries in its upper bits. Resetting each window instead would miss the
  positions that clients hold. The first version derived that number from the term, which a restore lowers.
- **Test.** `EventsTest.EventBelowTheIndexOfALostEventIsDelivered`.
- **Cost.** After a recovery, a stream position takes 7 bytes.
