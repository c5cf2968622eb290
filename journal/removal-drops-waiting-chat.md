# A removal from a channel drops earlier chat without the gap flag

**Found by** an independent model tester of the events.

**How it showed.** An action borrowed a member and emitted to its channel, and the next action removed the member. Without
a fault, 16 of 40 texts arrived, and no flag. Release 0.3.0 delivered all.

**Cause.** The chat [waits for a current copy](events-judged-by-outdated-character.md), which already lacked the membership.

**Tried and undone.** 1f730e2 raised the flag for a former channel's events that may precede the removal. The chat stayed
lost, and the four-shard audit then failed: a player who left a channel of its own accord got the flag without a fault.

**Rejected.** Sending the chat, or undoing the wait: the time of a removal is not saved, so a removed member would read a
closed channel again, without a fault.

**Fix.** A removal saves the membership's interval in `ControllerState.former_memberships`. A gateway sends an event that ran
before the removal, unless it was certainly saved after that gateway had seen the removal. No state of the gateway could replace
the saved time: during a stall it sees neither of two loans.

**Tests.** `fixed/chat_before_removal_is_lost.js`, `EventViewTest.RemovedMemberGetsOnlyTheChatFromBeforeItsRemoval` and
`ChatTest.LimitsTheCountAndAgeOfFormerMemberships`. The checker and the audit now accept an event from before a saved removal,
since none of their versions has a membership that begins and ends within one batch.

**Cost.** A stored field, of up to 32 entries. Only a later change of membership prunes them. A removed member can read an event
that follows its removal by less than the offset between two nodes' clocks.
