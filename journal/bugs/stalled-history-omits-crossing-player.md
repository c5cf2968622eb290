# While the history waited, `players` omitted a player who crossed a border

- **Found by** an independent model tester of the console.
- **Symptom.** A player who teleported between two healthy districts was missing from some responses.
- **Cause.** The second copy of the state ignored the order between all shards, so it could apply a release before its
  import.
- **Fix.** It ignores only the dependencies on shards whose leaders are silent. A record that has waited 2 to 3 s for a
  shard that answers passes as before, since that shard's next entry may be on a stopped replica alone.
- **Test.** `fixed/console/stalled_history_omits_crossing_player.js`
