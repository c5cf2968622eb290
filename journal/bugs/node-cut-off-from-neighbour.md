# A node that lacked only a neighbouring shard kept the border

**Found by** an independent model tester of the open leads.

**How it showed.** The packets between one node and the neighbouring shard were dropped. Its player stopped before
the border, and an action across it got `unavailable` after 20 s, although another node could have served both.

**Cause.** A node needs its own link for a neighbour's doors. The coordinator judged only heartbeats and records.

**Fix.** The heartbeat names the shards that have been silent for 0.5 s. If the leader reaches one of them for a
further 1 s, the coordinator moves the node's areas, by ordinary handoffs, and the pool stops counting the node. The
node keeps dialling that shard, so it gets no area back until the link works.

| Rejected option | Why |
|---|---|
| End the node's session | It would rejoin at once, and get the border again. A shard that is down would end all its neighbours' sessions. |
| Relay the neighbour's feed through the leader | It also covers a cut of all nodes, but adds a second feed path to the busiest process. |

A node reports only the shards that it has needed, so the border may pass through several isolated nodes, at 1.5 s
each. The first threshold, a fixed 1.2 s, took over 5 s for two of them.

Two bounds keep a cut of every node from doing more harm than a stalled border. Areas move only if the other nodes
can carry the load, and the pool replaces at most two nodes per district.

**Tests.** `districts/isolated_node`.

**Cost.** One heartbeat field. An isolated node is idle, although it could serve areas away from that border.

## Without capacity, it kept the border

**Cause.** The first bound preferred a border that stalls without limit to a slower clock.

**Fix.** The areas also move if at least half of the nodes remain, so the load of each at most doubles.

**Tests.** `LosesItsAreasAlthoughTheOtherNodeLacksCapacity`.

**Cost.** The district's clock may slow until the pool sends a node.

## So did an isolated majority

**Cause.** The coordinator could only move all areas of the isolated nodes. They would have piled up on the last nodes, which may be cut off too.

**Fix.** In that case it cuts the 192 m along each border from their areas, and moves only those strips. The planner has no constraint per area and node, so
it only places nodes without an area while this lasts. A border that a takeover gives to an isolated node moves on in the next round.

**Rejected, by reasoning.** Correcting the ordinary plan afterwards: the overloaded owner of the strips would halve one in every round, and get both halves back.

**Tests.** `IsolatedMajorityTest`, with 3, 4 and 9 model nodes. Two of its three cases failed before; the third checks a cut of all nodes.

**Cost.** The borders' clock may slow. Crowds are not split, and slow or overloaded nodes not relieved, until half of the nodes are connected or all are cut off.
