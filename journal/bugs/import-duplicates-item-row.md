# A second import duplicated an item row, or failed on a changed one

- **Found by** an independent model tester of backup and restore. Another found the changed row.
- **Symptom.** An item row with a new holder was created again. One with a new quantity failed the whole import.
- **Cause.** Only one hash of the values of all item rows of a root was saved.
- **Fix.** The key of each item row with an id is saved. A known item is left as it is, and one with a new holder is
  refused by its line. Rows without an id keep the hash, since a changed one can't be told from an added one.
- **Test.** `ImportTest.IdentifiesAnItemRowByItsId`.
- **Cost.** 17 bytes in shard 0 per item row with an id. The ids of items that release 0.5.0 has imported stay unknown.
