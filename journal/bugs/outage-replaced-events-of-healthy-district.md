# An outage of the player's district cost it a healthy district's events

**Found by** a model tester of an earlier release. It was then documented as a limit.

**How it showed.** A player whose district paused for 14 s got the gap flag instead of its neighbour's chat, also for an event 1.7 km away.
A player who reconnected after it had left a district got the flag if that district was silent for 3 s.

**Cause.** A gateway kept events for only 15 s, like the log, so it gave up on the proof of an audience after 12 s. And only the former
shard had the trail from before a crossing.

**Fix.** A gateway keeps events for 120 s, within the same 4 MiB. An import brings the character's trail to the destination's leader, up to
64 KiB per import.

**Rejected.** Deciding by the last known position: the player may have moved, since a silent shard can be running behind a cut link. So an
outage of over 117 s still ends in the flag, and so does a former shard's outage together with a leader change in the present one.

**Tests.** `border_chat_is_lost_during_outage.js` and `area_event_lost_with_former_shard.js` in `fixed/events/`.
