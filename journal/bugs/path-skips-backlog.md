# After a stalled link, chat was judged by the positions before and after the stall

**Found by** an independent model tester of recorded runs, as a regression of [an earlier fix](area-events-judged-by-present-position.md).

**How it showed.** A passenger missed the chat that it had passed, without the gap flag, or got chat from 55 m away.

**Cause.** `ViewpointPath` samples the mirror once per frame. Frames continue during a stall, so the path had no hole,
and the backlog looked like one jump, or like none after a round trip.

**Fix.** The path restarts if the feed was over 250 ms late and the tick has risen by more than 4. The trail then decides.
Restarting at every jump would miss the round trip. Restarting for lateness alone would make a gateway with a backlog
fetch a trail for every session.

**Test.** `tests/system/reproductions/fixed/events/passing_player_misses_chat_after_link_stall.js`.

**Cost.** One trail request per moving player after a stall or a leader change.
