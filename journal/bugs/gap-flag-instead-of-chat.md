# A member got the gap flag instead of its chat, without a fault

**Found by** the simulator, where the flag replaced 1,496 of 47,326 events, and was then documented as a limit. A model's review of the
tests found that three scripts and the audit had been changed to accept it.

**How it showed.** Chat in the same frame, loan or stall as a change of membership became the flag, even if it was saved 3 s before a removal.

**Cause.** A gateway saw memberships once per frame, so it knew only an interval for each change.

**Fix.** [Each change has a position in every shard](../event-audiences-by-log-position.md). It costs a change one commit in every shard.

**Tests.** `EventAudienceTest.NoFlag*`, and `waiting_chat_is_lost_at_removal.js`, `chat_before_removal_is_lost.js`,
`cut_off_gateway_keeps_channel.js` and `lent_character_keeps_channel.js` in `fixed/events/`, which now require the chat and no flag.
