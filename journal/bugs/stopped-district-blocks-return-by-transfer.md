# Any stopped district blocked every return by transfer

- **Found by** an independent model tester of the console.
- **Symptom.** `trace` and `return` with `transfer` got status 503, although both players and the item were in a running district.
- **Cause.** They required a recent history of every shard.
- **Fix.** They require that of the reachable shards, and of each shard that has the receiver or the traced goods. A history that is not
  stalled is a consistent cut, so the unread records of a stopped shard have changed nothing in the others.
- **Test.** `fixed/returns/stopped_district_blocks_return_by_transfer.js`; `--crossed` guards the refusal.
- **A fault of the fix,** found by an independent model tester. The thief repaid a victim whose district was down. The message waited in the
  outbox, so the preview had no receipt, and a return took the cash again. The shards of the player and of the transfer's source must now be
  current too. If a message waits for either, or a needed root is lent, all shards must be
  (`fixed/returns/return_ignores_repayment_to_stopped_district.js`).
