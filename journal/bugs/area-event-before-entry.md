# A client got an area's event from just before it entered

- **Found by** a model's comparison of the manual with the promises.
- **Symptom.** A player who walked into an area got its events of the last 0.25 s, and one who walked out lost them.
- **Cause.** The gateway's path of a character has one sample per metre. Where that path touched the edge, the present position decided a recent
  event, which spared a request for the log's trail.
- **Fix.** The path also keeps each pose of the last second, which decides for a player who only moves near the edge. A real crossing
  asks for the trail, like a teleport.
- **Cost.** Up to 20 more samples per moving session. A crossing during an event's transit costs a request to the leader, and that client's
  later events wait for the reply. The effect on the festival was not measured.
- **Tests.** `EventDeliveryTest.StepAcrossTheEdgeDoesNotChangeAnEarlierEventsAudience` and `WalkAlongTheEdgeNeedsNoTrail`.

## Between two districts (open)

If the event and the move are in different logs, and neither leader knew of the other's record, only the world clocks order them. Take an
event 0.1 s before an entry, from a shard whose clock leads by 0.2 s, and an event 0.1 s after it with equal clocks. Both runs save the same
records. A gateway can tell them apart only by arrival times, which its links may delay by more than that. An exact order needs a barrier
in the neighbouring shards for each area event, as [a channel's join](channel-event-before-join.md) has. That was not attempted.
`KnownDefectSendsAnEventFromBeforeAnEntryIfItsShardsClockIsAhead` shows the first run.
