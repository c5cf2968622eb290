# The console omits a player who has just entered a stopped district (open)

- **Found by** an independent model tester of the console.
- **Symptom.** `players` and `search` lack that player during the outage. The answer has `outdated_shards`.
- **Cause.** The console's present state applies the source's release, but can't read the stopped shard's import.
- **Considered, but not built.** Keeping the released group in the outbox of that state. The readers prefer a group in transit
  to a stored copy, so a player who has passed through the district would get an old position or two entries. They would
  first have to compare epochs.
- **Test.** `open/console/players_omits_arrival_in_stopped_district.js`, which is expected to fail.
