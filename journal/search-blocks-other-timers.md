# A waiting search stopped its object's other timers

**Found by** an independent model tester of the fixes to views, as a regression of [the fix to find_nearby](find-nearby-omitted-crossing-object.md).

**Cause.** A root runs one handler at a time, apart from actions, and a search waits for a neighbour's whole outage.

**Tried and undone (bcc01d5).** A job that had waited 500 ms for ghosts ended, and its timer was deferred behind the other
due timers. An independent model tester showed that such a timer then starved, lost its loans, or never completed on a
link of 300 ms without any outage. A wait during an outage is the lesser fault.

**Left to try.** Abandon a search only for a silent neighbour, keep its seed, let an answered job rerun its own timer, and
rank a deferred timer by the later of its due time and its retry time.

**Test.** `tests/reproductions/open/search_blocks_other_timers.js`.
