# Zone handlers were dropped behind 16 waiting ones

- **Found by** an independent model tester of the core.
- **Symptom.** A zone handler waited 11 s for shard 0 while its player crossed 20 zones. Only 8 tolls were paid.
- **Cause.** With 16 triggers saved, nothing more was recorded, and later only the present position counted.
- **Fix.** A full queue turns its oldest trigger into a kept call that is due. Kept calls run first, count
  repeated changes of one zone, and move to another account when they don't fit (`failed-calls-dropped.md`).
  A higher limit would only have needed a longer outage.
- **Test.** `ScriptFailureTest.EveryZoneChangeRunsAfterAHandlerHasWaited`, which failed before.
- **Cost.** Past 16, repeated changes of one zone run together, ahead of other zones' changes between them.
