# A waiting search stopped its object's other timers

**Found by** an independent model tester of the fixes to views, as a regression of [the fix to find_nearby](find-nearby-omitted-crossing-object.md).

**Cause.** A root runs one handler at a time, apart from actions, and a search waits for a neighbour's whole outage.

**Fix.** A job that has waited 500 ms for ghosts ends when its root is next due. Its timer is deferred by 1 s, in
memory only, and then follows the other due timers. The retry also searches at the object's new position.

**Cost.** During the outage, each such timer reruns every 1.5 s, and delays the others by up to 500 ms.

**Still open.** Login, zone and creation handlers and kept calls precede timers, so their searches still delay those.

**Test.** `tests/reproductions/fixed/search_blocks_other_timers.js`.
