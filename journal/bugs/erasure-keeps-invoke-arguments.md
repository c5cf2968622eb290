# An erasure left the arguments of an `invoke` in the history

- **Found by** an independent model tester of backups.
- **Symptom.** The entry kept an address beside the erased character's id.
- **Cause.** An action's target is no participant of its entries.
- **Fix.** Before the rewrite, one scan redacts the entries whose action has an erased target or recipient. A further
  participant would have missed the stored entries.
- **Test.** `fixed/erasure/erasure_keeps_invoke_arguments.js`.
- **Cost.** One more pass over `entries` in each erasure.
