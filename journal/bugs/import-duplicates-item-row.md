# A second import duplicated an item row, or failed on a changed one

- **Found by** an independent model tester of backup and restore. Another found the changed row.
- **Symptom.** An item row with a new holder was created again. One with a new quantity failed the whole import.
- **Cause.** Only one hash of the values of all item rows of a root was saved.
- **Fix.** The key of each item row with an id is saved. A known item is left as it is, and one with a new holder is
  refused by its line. Rows without an id keep the hash, since a changed one can't be told from an added one.
- **Test.** `ImportTest.IdentifiesAnItemRowByItsId`.
- **Cost.** 17 bytes in shard 0 per item row with an id.

## Why an item row of 0.5.0 can still be repeated

Release 0.5.0 saved one truncated SHA-256 of a holder's key and of all its item rows, and no object has its row's id.
`FormerImportTest.CitiesWithAndWithoutAnItemRowDifferOnlyInAHashOfAllItems` imports the coffee 5 into one city and the coffee 6 into
another, each beside a second item. Their records are equal byte for byte, apart from that hash. A later row for the coffee 5 must be
refused in the first and created in the second. To test the hash, the importer needs the second item's row, whose id is free text that
neither the city nor the later file has. So telling the cities apart needs a preimage of the hash.

The importer can't warn either: the row table has only hashes, and that of 0.5.0 looks like the key of an item row. If the later file still
has items for the former holder, the import is refused. `KnownDefectItemRowOfRelease050IsRepeatedInAnotherHolder` shows the rest.
