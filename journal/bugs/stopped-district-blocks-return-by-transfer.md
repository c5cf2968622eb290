# Any stopped district blocked every return by transfer

- **Found by** an independent model tester of the console.
- **Symptom.** `trace` and `return` with `transfer` got status 503, although both players and the item were in a running district.
- **Cause.** They required a recent history of every shard.
- **Fix.** They require that of the reachable shards, and of each shard that has the receiver or the traced goods. A history that is not
  stalled is a consistent cut, so the unread records of a stopped shard have changed nothing in the others.
- **Test.** `fixed/returns/stopped_district_blocks_return_by_transfer.js`; `--crossed` guards the refusal.
