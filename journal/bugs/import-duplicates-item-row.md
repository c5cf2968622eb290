# A second import duplicated an item row, or failed on a changed one

- **Found by** an independent model tester of backup and restore. Another found the changed row.
- **Symptom.** An item row with a new holder was created again. One with a new quantity failed the whole import.
- **Cause.** Only one hash of the values of all item rows of a root was saved.
- **Fix.** The key of each item row with an id is saved. A known item is left as it is, and one with a new holder is
  refused by its line. Rows without an id keep the hash, since a changed one can't be told from an added one.
- **Test.** `ImportTest.IdentifiesAnItemRowByItsId`.
- **Cost.** 17 bytes in shard 0 per item row with an id.
- **Still open.** Release 0.5.0 saved one hash of a holder's id and of all its item rows, and no object has its row's id.
  A later file with the item under a new holder has neither the former holder nor the other items, so it can't produce
  that hash, and nothing tells its item from a new one. Refusing every item row in such a city would end its imports.
  If the file still has items for the former holder, the import is refused.
  `ImportTest.KnownDefectItemRowOfRelease050IsRepeatedInAnotherHolder` shows the rest.
