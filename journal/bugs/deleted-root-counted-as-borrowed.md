# A deleted root counted as a borrowed receiver

- **Found by:** the simulator, seed 510944, as an event out of its stream's order.
- **Cause:** One batch moved a root into an event's area, and then deleted it. The checker took the absent root for a borrowed character, and expected the event in the city stream: a false alarm. The log made the same mistake if the root moved again before its deletion, and then did use the city stream.
- **Fix:** Neither counts a root that the batch deletes.
- **Test:** `EventsTest.RootThatItsBatchDeletesIsNoReceiver` for the log. Only the seed showed the checker's part.
