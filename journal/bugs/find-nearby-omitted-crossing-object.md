# find_nearby omitted objects that were crossing a border

**Found by** independent model testers. With the neighbour's leader paused, a call returned 22 of 40 vehicles.
Without any fault, a node's first call in an area missed an object in transit.

**Cause.** A node dropped a sealed ghost after 250 ms, and no snapshot had sealed roots.

**Fix.** Nodes use the [gateways' three rules](crossing-object-at-gateway-switch.md). A sealed ghost stays until
the destination's feed has passed its import, or until its cell's subscription ends.

**Tests.** `GhostInTransitTest`.

**Cost.** The first call near a border takes a second round trip. Calls within 256 m of a
[silent district](stale-border-door.md) wait even if the node has the cells.

An object from a distant shard was [a later fix](find-nearby-omits-distant-arrival.md).
