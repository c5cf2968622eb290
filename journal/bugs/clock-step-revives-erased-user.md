# A restore revived an erased user after a clock step

**Found by** an independent model tester of the erasure's fixes. It was a regression of the [erasure's city](../erasure-city.md).

**Cause.** A line of the list spares a character that was registered after the line's time. If the clock was set back
between the registration and the erasure, the erased character itself counted as such.

**Fix.** A line's time is at least that of the character's registration in the history.

**Test.** `tests/system/reproductions/fixed/erasure/clock_step_revives_erased_user.js`.

**Cost.** One read of the history for each erased character.
