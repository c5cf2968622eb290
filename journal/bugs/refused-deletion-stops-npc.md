# A refused deletion stopped an NPC

- **Found by** independent model testers of the districts and of stress.
- **Symptom.** After a handler deleted a root and was then refused, an NPC stood still, or a frozen car drove.
- **Cause.** The rollback put the root at any free index of the store, while the movement keeps its state by index.
- **Fix.** A rollback erases the created objects first, and restores each root at its former index. That also covers
  `pcall` and the trial run before a hook. The movement is the only part of a partition that keeps indexes.
- **Test.** `DueHandlerTest.NpcsMoveOnAfterTheirDeletionIsUndone`.
- **Cost.** One more lookup per changed object. Not measured.
