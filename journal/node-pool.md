# The node pool

## Problem

Machines come and go, and are started with one command line. Each must end up in a district that
needs it, without making shard 0 part of a takeover.

## Decisions

**The node asks its own leader, in its `Attach`.** A separate request to shard 0 would cost a city
with one shard a round trip, and a released replica would refuse it. With a flag in `Attach`, one
shard ignores it. The leader asks shard 0, and admits the node itself after 2 s, so nodes can join
while shard 0 is down. The pool evens that out later.

**Placements count until their nonce is reported.** When 1,000 nodes start at once, all are placed
before any report shows one. Counting placements for a fixed time would count a node twice between its
arrival and that timeout. Each report lists the nonces of the sessions opened since the last one, so a
node is counted exactly once. In the simulator, 1,000 nodes that dialled shard 0 of 4 together had 250
per shard after 1 s, each owned some of the 60,025 objects, and none was taken over in 6 s.

**Surplus is a difference, not a ratio.** Nodes are usually plentiful, and a district's need is a
small integer. Sharing in proportion to the need would move a third of a district's nodes whenever it
changed from 2 to 3. With differences, one node moves.

**Spares work.** An idle spare would save nothing, since a takeover regrants from the leader's memory
to any node. A spare is headroom: the need is computed at 50% load, plus a tenth.

**Hysteresis** is in level (ask above 50%, give below 40%) and in time (2 s for a shortage, 10 s for
an imbalance). A load that alternates between 45% and 55% in two districts moves one node in 100 s.

The need ignores the player count. Step cost is what saturates a node, and the coordinator splits a
crowd among whichever nodes the district has.

## What failed

With every object created on shard 0, 39 of 40 nodes owned objects. Shard 0's census counted the
objects that were about to be sealed, so a cut fell beyond the district's edge, was clamped to it, and
left one node an empty strip. The census now ignores roots outside the district.

## A district that loses all its nodes

Pausing one host with every leader and all nodes of one district stalled its players for about 5 s. The waits
were in series: the election, 1 s until the new leader gave up on the nodes, its next report, 2 s of
`shortage_delay`, the donor's next report, the drain and the join.

| On the simulated network, one seed, without a gateway | Stall |
|---|---|
| A move for an empty district is pushed to the donor, but none of the three changes below | 4.26 s |
| All changes | 1.47 s |
| All, but `shortage_delay` still applies | 3.06 s |
| All, but nodes that have not attached to the new leader still count | 1.81 s |
| All, but a changed node count waits for the next report | 1.47 s |

The last change gains nothing here, since a new leader's first report is due anyway. It saves up to 0.5 s when
the leader survives. What remains is the election and `attach_timeout`, as for any node that fails together
with its leader. The price is a needless move when a district's only node reopens its session just at a report.
