# A removal from a channel dropped earlier chat without the gap flag

**Found by** an independent model tester of the events.

**How it showed.** An action borrowed a member and emitted to its channel, and the next action removed the member. Without
a fault, 16 of 40 texts arrived, and no flag. Release 0.3.0 delivered all.

**Cause.** The chat [waits for a current copy](events-judged-by-outdated-character.md), which already lacked the membership.

**Partial fix.** `EventView` keeps a time for each former channel, and raises the flag for its events up to that time: those
that waited before the removing loan, or all so far if there were several loans. A single loan's events raise none, since
its handler may have removed the member first.

**Rejected.** Sending the chat, or undoing the wait: the time of a removal is not saved, so a removed member would read a
closed channel again, without a fault.

**Tests.** `fixed/removal_drops_chat_without_gap.js`. The chat is still lost: `open/chat_before_removal_is_lost.js`.

**Cost.** A removed member can get the flag for chat from just after its removal.
