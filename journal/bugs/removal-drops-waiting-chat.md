# A removal from a channel drops earlier chat without the gap flag

**Found by** an independent model tester of the events.

**How it showed.** An action borrowed a member and emitted to its channel, and the next action removed the member. Without
a fault, 16 of 40 texts arrived, and no flag. Release 0.3.0 delivered all.

**Cause.** The chat [waits for a current copy](events-judged-by-outdated-character.md), which already lacked the membership.

**Tried and undone.** 1f730e2 raised the flag for a former channel's events that may precede the removal. The chat stayed
lost, and the four-shard audit then failed: a player who left a channel of its own accord got the flag without a fault.

**Rejected.** Sending the chat, or undoing the wait: the time of a removal is not saved, so a removed member would read a
closed channel again, without a fault.

**Second attempt, undone.** f3be4b6 saved each former membership's interval, and the gateway sent the events whose world time preceded
the removal. The script passed. A model tester of that change then showed that a district's world clock lags after its outage, so a
former member read chat that was sent 3 s after its confirmed removal (`fixed/events/removed_member_reads_chat_after_outage.js`). That leak is
worse than the loss. A sound fix needs an order between the shards' logs that does not depend on clocks.

**Test.** `open/chat_before_removal_is_lost.js`.

**Since then,** [the gateway raises the flag](../event-audiences-need-proof.md), and the test is in `fixed/`. [Barriers](../event-audiences-by-log-position.md)
then delivered the chat.
