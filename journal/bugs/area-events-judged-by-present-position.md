# Area events were judged by the listener's present position

**Found by** independent model testers of the clients and of recorded runs.

| How it showed | Cause | Fix |
|---|---|---|
| `chat` and then `enter`: the speaker got neither its chat nor the gap flag, in 30 of 30 trials. Likewise after a teleport around a gateway switch. | An event under 0.2 s old was judged by the present pose. | A view keeps its recent positions. They decide only if all since the event agree, or differ by a recent walk across the edge. Otherwise the trail does. |
| After a link stall of 1.5 s, a player who had stood 54 m away read a local chat, and one at 10 m did not. | The event was dated by its arrival. A gateway's CPU backlog has the same effect. | Each event also has an earliest time, from the feed's last answered probe. An event also waits if the listener's own feed is late. |
| A teleport to another district lost the former district's events. | The cursors of distant area streams moved to their ends at once. | A session reads a former shard until its feed has passed the departure, or reports a gap after 15 s. A resumed session takes those shards from `Activate`. |

Fetching a trail for every late event would be simpler, but a gateway with a backlog would then send a request
for each session and event.

**Tests.** `EventViewTest.SendsAnEventFromJustBeforeATeleport`, `JudgesAnEventFromABacklogByThePositionAtItsSave`
and `EventWaitsForTheLateFeedOfTheListener`; `EventsTest.ResumedSessionGetsTheChatOf...`. One older test moved
its character at the very time of an event. Both positions now count then, so its event follows 1 ms later.

**Cost.** More trail requests after teleports and switches, each of which delays that client's events by a round
trip. A view stores about 40 bytes per metre moved in 15 s, and at most one sample per frame. After a stalled link,
a listener in another shard who has entered or left the area gets the gap flag: the gateway can't tell that stall
from a stop of the shard's world clock.

**Still open.**

A trail in a former shard that is down gives the gap flag (`open/area_event_lost_with_former_shard.js`). Only that
shard has the position at the event's time: the gateway has restarted, the seal has the position after the teleport,
and the client's word would break G15. So no gateway can decide the event. The trail would have to travel with each
seal, but a seal is replicated state and a trail is memory that differs between replicas. That was not built.

The other causes of the flag also lack the data. An event that shard 0 relays after 15 s has expired everywhere. A
restarted leader has no events or trails from before its checkpoint. After a clock step, two shards' times have no order.
