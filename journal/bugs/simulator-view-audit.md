# The simulator had no view audit, and skipped distant refusals

- **Found by:** an independent model reader of the tests.
- **Symptom:** A frame only had to show saved states; a missing object passed. `OUT_OF_RANGE` and `UNKNOWN_TARGET` needed no cause if the target was in another shard.
- **Cause:** The faults step wall clocks by up to an hour, so the checker could not order two shards' records.
- **Fix:** The simulator has a global clock. The checker now gets each record's commit time, and `tests/simulator/view_audit.cpp` compares every frame with the roots' versions on that clock.
- **Test:** `SimulatedViewTest` requires a larger radius than the gateways show, and expects the violations.
- **Cost:** None in the product.

The seeds had these kinds of report:

| Report | Outcome |
|---|---|
| A view lacked a new cell while the gateway's output to the shard was blocked | A false alarm: the feed continued, but no subscription arrived. The audit now knows these partitions. |
| After a gateway switch, a view lacked a sealed root whose source shard was unreachable | A false alarm, found later: only the source's feed has such a root. |
| A member of the player's group left the view while the player's shard was silent | Documented in `docs/internals/gateways.md`, and exempt. |
| Just after a teleport, objects entered the view, left it 50 ms later, and returned within 200 ms | The mirror still had cells whose unsubscription was in flight. With several shards, it now keeps a removed root while a new subscription to its cell is pending; a partition had delayed such a removal by 1.2 s. The audit exempts the second after a teleport; the one on real processes has always exempted two. |
