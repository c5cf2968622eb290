# A player within 1 m of a stopped district could not walk away

**Found by** an independent model tester of the fixes to views, as a regression of [the stale door's fix](stale-border-door.md).

**Cause.** A step needed the doors within 1 m of its bounding box, also behind its start.

**Fix.** Beside and behind a step, the area now has only the centers of doors that the step can enter. The margin
ahead stays 1 m, so a walker stops where every other direction is free.

**Rejected.** Omitting every district from which a step moves away: a door protrudes up to 0.5 m, so a step almost
parallel to the border would pass through it. In that strip only a step at a right angle is free.

The audit's rule ignored the direction, and excused this bug. It now uses each move's velocity.

**Test.** `tests/system/reproductions/fixed/districts/player_trapped_at_stopped_district.js`.
