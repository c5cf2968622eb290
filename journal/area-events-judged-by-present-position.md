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

- While a client has no gateway, its character may visit a district and leave it again, or be teleported away from
  a border within its district. The next gateway does not read that shard, and raises no flag. Fetching each resumed
  session's trail would find it, at an estimated 7 KB per moving player during a failover.
- A trail in a former shard that is down gives the gap flag. The trail would have to travel with the seal.
