# The map compared every shard with shard 0

- **Found by** a model tester in a browser.
- **Symptom.** False lags, missed takeovers, and for a paused shard negative rates without a warning.
- **Cause.** The merged status had only the first answering shard's term and index.
- **Fix.** It has those of each shard, and the shard of each replica and event.
- **Tests.** `tests/system/reproductions/fixed/operations/map_compares_with_first_shard.js` and `map_hides_paused_shard.js`.
- **Cost.** None.
