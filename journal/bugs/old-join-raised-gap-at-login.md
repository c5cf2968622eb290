# A join during an outage raised the gap flag at every later login

**Found by** an independent model tester of the [barriers](../event-audiences-by-log-position.md).

**How it showed.** A character had once joined a channel while another district was paused. That district's chat raised the flag at 10 of 10
later logins.

**Cause.** The join had no barrier in that district, and had left the stream. The only bound was the login's index, of which the other
district learns a ping later. The author had foreseen this, and wrongly judged it rare: the state stays until the next change.

**Fix.** An event also follows the change if its leader knew of the barrier in the change's own shard, which the character has saved.

**Test.** `fixed/events/old_join_raises_gap_at_login.js`.
