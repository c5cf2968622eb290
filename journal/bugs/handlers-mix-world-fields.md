# Concurrent handlers left one world field of each

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** Two fields whose sum every handler kept at 1,000,000 ended with another sum in all districts.
- **Cause.** Each field was raised above the version that it replaced, by itself. Two shards that raised the same
  version tied, and the larger value won per field.
- **Fix.** A transaction gives all of its assignments one version, and its shard and session, which order ties. So
  transactions are totally ordered.
- **Rejected.** A new reservation whenever a version is too low, which starves a slow handler. Unique versions, for
  which the 24 bits of a reservation are too few.
- **Tests.** `fixed/districts/concurrent_handlers_mix_world_fields`, and `HandlerConsistencyTest`. The checker now
  replays world fields: it compares them with checkpoints, and requires an observation of the source of each merged one.
- **Cost.** Up to 8 bytes per assignment. Clients get only the version, so after a switch to a lagging gateway they can
  briefly show the loser of a tie.
