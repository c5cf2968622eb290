# Events were judged by a copy of the character that was older than the event

**Found by** independent model testers of the clients and of recorded runs.

**How it showed.** A removed member read a closed channel, and a new member missed it without the gap flag. Local chat
at a teleport's destination was lost, and chat from 32 m away arrived. The triggers were 80 ms of delay or a cut on the
link to the character's shard, or a loan of the character.

**Cause.** Four paths decided with whatever the mirror had: channel events always; area events within 200 ms of the
feed's confirmed time, or once it had stalled; and the skipping of distant area streams. An event of the character's
own shard could also overtake that feed through the relay.

**Fix.** One rule, `EventView::is_copy_current`: the character's feed has answered a probe sent after the event, or has
itself delivered the event. A sealed copy is current while its destination lacks the import. The memberships of a lent
character are as old as the lend; the mirror counts loans, so that a series of them starves no event.

**Rejected.** The flag as soon as a feed stalls: a cut of 4 s would lose chat that can be delivered. Waiting until the
event expires: the announcements behind it would expire too. Hence the timeout of 12 s.

**Tests.** In `tests/system/reproductions/fixed/`: `lent_character_keeps_channel.js`,
`area_event_misjudged_while_cut_off.js`, `area_event_lost_after_arrival.js`. `EventViewTest` has the relay, the timeout
and consecutive loans.

**Cost.** Another shard's area and channel events wait for a probe, which is sent every 40 ms. While a player's shard or
its borrower's is down, its events are up to 12 s late, and the undecided ones then become a gap.

**Partly undone.** An independent model tester of this fix found that cost too high. During a district's outage, chat in any
channel delayed announcements by 12 s, and a gateway restart then lost them. A pause of 13 s lost 20 to 35 channel messages
per player. A member that was removed during the wait lost earlier chat without the flag. Release 0.3.0 delivered all of these.

A city stream now waits for 2 s, also behind its area stream, and the last known copy then decides. A join that shows later
raises the flag. Area streams keep the 12 s. Tests: `foreign_channel_delays_announcement.js` and
`waiting_chat_is_lost_at_removal.js` in `fixed/`, and `EventViewTest`.

**Still open.** `open/cut_off_gateway_keeps_channel.js`: a removed member reads the channel while its gateway is cut off. The
gateway can't distinguish that from an outage of the shard, during which members must get their chat. Skipping only the
channels that the player has not joined would still have delayed and lost its own. A removal within the 2 s still drops the
waiting chat, since its time is not saved; the memberships at the time of delivery count.

**Also open**, found by an independent model tester of the events, without an attempt for lack of time:

- `open/switch_drops_gap_of_late_join.js`: only the first gateway knows that it skipped an event after the 2 s, and the
  client's position has passed that event.
- `open/border_chat_is_lost_during_outage.js`: an area stream's wait ends with the flag after 12 s. Release 0.3.0 delivered the event.

The same tester found that [a removal dropped waiting chat without the flag](removal-drops-waiting-chat.md).

**Since then,** [no timeout decides an audience](../event-audiences-need-proof.md).
