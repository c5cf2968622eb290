# A flood of moves removed a theft from an item's history

**Found by** an independent model tester of the console. A thief took a bag with a ring, and then moved a full bag back
and forth. The ring's history lost the theft, and reported nothing.

**Cause.** The rows of `participants` for a transfer's contents counted toward the player's event budget, which drops
the oldest rows first.

**Fix.** A transfer is never charged. The charge bounded nothing since schema 4, whose entry keeps a list of the same
contents for good. Schema 5 removes the saved charges, and restores dropped rows from those lists. Rows that a release
before 0.5.0 had dropped have no list, and stay lost. So do those of a move within one root, as an independent model
tester of this fix found.

Two checks had taken "the current schema" to mean version 4, for the stash tables and for the order of a restored
history. They now name that version.

**Tests.** `EventBudgetTest.KeepsEveryTransferOfABagAndOfItsContents`, which replaces a test that required the loss,
`MigrationRestoresAndKeepsTheRowsOfContents`, and
`tests/system/reproductions/fixed/history/flood_removes_theft_from_item_history.js`.

**Cost.** A move of a bag keeps up to 128 more rows of about 48 bytes. The migration reads every charged entry once.
