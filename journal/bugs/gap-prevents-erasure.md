# A user who registered during a gap couldn't be erased

- **Found by** an independent model tester of the console.
- **Symptom.** `erase` got status 202 and never started.
- **Cause.** The erasure needed the account's key in the history, and a gap's state gave only the keys of the shard's
  own objects.
- **Fix.** The command erases by id, and a gap also reads `remote_keys`.
- **Test.** `fixed/erasure/gap_prevents_erasure.js`.
