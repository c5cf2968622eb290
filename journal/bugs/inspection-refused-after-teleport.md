# An inspection right after a teleport was refused

**Found by** an independent model tester of leads: 8 of 8 trials with a round trip of 60 ms to the replicas.

**Cause.** The gateway refused a holder that its mirror lacked, although the new cells had not arrived.

**Fix.** A new inspection of an unknown holder waits until the view is complete, by the
[rule for a first frame](crossing-object-at-gateway-switch.md), and while a shard of the view is stalled.

**Tests.** `DistrictTest.InspectionWaitsForTheCellsOfATeleport` and
`InspectionOfUnknownObjectIsRefusedOnceEveryNearbyShardAnswers`.

**Cost.** Near a border, the refusal of an unknown holder takes a round trip, or a neighbour's outage.
