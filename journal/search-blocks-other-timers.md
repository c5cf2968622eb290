# A waiting search stopped its object's other timers

**Found by** an independent model tester of the fixes to views, as a regression of [the fix to find_nearby](find-nearby-omitted-crossing-object.md).

**Cause.** A root runs one handler at a time, apart from actions, and a search waits for a neighbour's whole outage.

**Tried and undone (bcc01d5).** A job that had waited 500 ms for ghosts ended, and its timer was deferred behind the other
due timers. An independent model tester showed that such a timer then starved, lost its loans, or never completed on a
link of 300 ms without any outage. A wait during an outage is the lesser fault.

**Fix.** A job that has waited 1 s for ghosts is suspended instead of ended. It keeps its seed, its pin and its subscriptions,
and only its own cause is skipped. It resumes when the ghosts are ready or its root has changed cells, and no other job of the
root waits. It then blocks the root as before, so no other handler takes its loans. Timers keep their rank.

**Still open: `on_create`.** There are three outcomes: the search answers without the neighbour's objects, a timer precedes
`on_create`, or the timer waits. The first is the wrong answer that the wait fixed. In the second the timer reads uninitialized
fields, and `on_create` [overwrites its writes](late-on-create-overwrites-action.md). Not even a timer that only emits an event
commutes with `on_create`, which may cancel it or move the object. So the timer waits.

**Cost.** A timer or a message can overtake a login or a zone change whose search waits for over 1 s.

**Tests.** In `tests/reproductions`, `fixed/search_blocks_other_timers.js` and `fixed/search_in_message_blocks_handlers.js` failed
before. `open/search_in_on_create_blocks_timers.js` shows the rest.
