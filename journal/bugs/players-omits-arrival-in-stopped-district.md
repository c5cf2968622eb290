# The console omitted a player who had just entered a stopped district

- **Found by** an independent model tester of the console.
- **Symptom.** `players` and `search` lacked that player during the outage.
- **Cause.** The console's present state applied the source's release, but could not read the stopped shard's import.
- **Fix.** That state keeps a group whose release precedes its import. A player may also have passed through the stopped district, so
  it notes the epoch of each import whose seal it lacks, and the readers skip a sealed copy with a lower one.
- **Rejected, by reasoning.** Comparing with the stored copy's epoch: a root that was deleted after passing through has no copy.
- **Cost.** The player has its position at the seal, like any last known state. A console that has started during the outage still
  lists nobody of that district, because its released groups may be arbitrarily old.
- **Test.** `fixed/console/players_omits_arrival_in_stopped_district.js`; `--returned` guards against the old copy.
