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

**Tests.** In `tests/reproductions/fixed/`: `cut_off_gateway_keeps_channel.js`, `lent_character_keeps_channel.js`,
`area_event_misjudged_while_cut_off.js`, `area_event_lost_after_arrival.js`. `EventViewTest` has the relay, the timeout
and consecutive loans.

**Cost.** Another shard's area and channel events wait for a probe, which is sent every 40 ms. While a player's shard or
its borrower's is down, its events are up to 12 s late, and the undecided ones then become a gap.
