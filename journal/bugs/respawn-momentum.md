# A respawned passenger kept its vehicle's velocity

- **Found by** an independent model tester of the game rules.
- **Cause.** Leaving the seat starts the momentum.
- **Fix.** A respawn clears the motion.
- **Tests.** `RespawnEndsTheMotion` in `tests/game`.
- **Cost.** None.
