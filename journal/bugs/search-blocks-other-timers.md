# A waiting search stopped its object's other timers

**Found by** an independent model tester of the fixes to views, as a regression of [the fix to find_nearby](find-nearby-omitted-crossing-object.md).

**Cause.** A root runs one handler at a time, apart from actions, and a search waits for a neighbour's whole outage.

**Tried and undone (bcc01d5).** A job that had waited 500 ms for ghosts ended, and its timer was deferred behind the other
due timers. An independent model tester showed that such a timer then starved, lost its loans, or never completed on a
link of 300 ms without any outage. A wait during an outage is the lesser fault.

**Tried and undone (2524ab9).** A job that had waited 1 s for ghosts was suspended instead of ended. It kept its seed, its pin and its
subscriptions, and only its own cause was skipped. It resumed when the ghosts were ready or its root had changed cells. An independent
model tester of the script fixes showed three regressions:

- A later timer deleted the object of a suspended timer, whose payment was lost without an error.
- A message overtook the suspended retry of `on_create`, failed and returned to its sender.
- Each cell change resumed the job, which borrowed a player of a healthy district for another second.

Also, 256 suspended messages still blocked all later ones. Deferring the deletion would not fix the first regression: a later handler can
equally cancel the timer, move the object or reset the fields that the earlier one reads. A delay is a lesser fault than a lost effect.

**`on_create`.** There are three outcomes: the search answers without the neighbour's objects, a timer precedes
`on_create`, or the timer waits. The first is the wrong answer that the wait fixed. In the second the timer reads uninitialized
fields, and `on_create` [overwrites its writes](late-on-create-overwrites-action.md). Not even a timer that only emits an event
commutes with `on_create`, which may cancel it or move the object. So the timer waits.

**Tests.** In `tests/system/reproductions/open`, `search_blocks_other_timers.js`, `search_in_message_blocks_handlers.js` and
`search_in_on_create_blocks_timers.js` show the wait. In `fixed`, `later_timer_discards_suspended_timer.js`,
`retried_on_create_search_returns_message.js` and `suspended_search_borrows_player_repeatedly.js` failed with the second attempt.
