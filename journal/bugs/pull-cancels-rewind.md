# A mount or a grapple made shots miss

- **Found by** an independent model tester of the game's rules.
- **Symptom.** An aimed shot at a pose of 100 ms ago missed if its target had mounted a car since.
- **Cause.** Each transaction that changed a position erased the pose history, as a teleport must.
- **Fix.** A pull counts as a part of the latest step.
- **Tests.** `fixed/game_rules/pull_cancels_rewind`.
- **Cost.** For `max_rewind_ms` after a pull, the tolerance for the displayed position is that of a very fast target. The checker then has no bound for it.
