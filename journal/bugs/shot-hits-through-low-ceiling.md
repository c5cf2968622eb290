# A shot hit through a low ceiling

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A player on a slab hit a target that had crawled under it.
- **Cause.** The impact was moved only horizontally to the target's axis, whose top was above the slab.
- **Fix.** The axis ends below a ceiling, by the function that places the eye.
- **Tests.** `fixed/game_rules/shot_hits_through_low_ceiling.js`.
