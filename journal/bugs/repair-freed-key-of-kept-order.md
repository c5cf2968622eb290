# A repair freed the key of an order whose money it kept

- **Found by** an independent model tester of the console's keys.
- **Symptom.** Shard 0 lost the console's action, shard 1 had applied its mint, and the repeated request minted again.
- **Cause.** The restore rolled back every operation above the service character's sequence.
- **Fix.** A staff command whose message has arrived keeps its result and its key. If it was pending, its result is
  `UNKNOWN`.
- **Test.** `fixed/backup/repair_frees_key_of_kept_order.js`.
- **The rest of its kind.** An `invoke` was still rolled back, as was a `mint` for a local player who then left the
  shard with the money. Naming the action in each message would miss the second case, and any payment that another
  player passes on. So if anything has left a shard in lost records, each lost `invoke` keeps its key, with the result
  `UNKNOWN`. So does a `mint` or a return whose character has left. The restore prints their ids.
  `fixed/backup/repair_frees_key_of_kept_invoke.js` shows both.
- **Cost.** Such an order may be unpaid, and the operator must check it. A key that applies at most once and a lost order
  that repeats itself can't both hold, because no surviving record tells which objects a lost script has changed.

An independent model tester then found that a lost sending of any shard made every pending `invoke` `UNKNOWN`, although it had
never run. Only the shard of the console's character counts now. Test: `repair_blocks_unexecuted_order.js`.
