# A leader that lacks only the other shards

**Problem.** In a 25 s partition between one leader and the other shards, 1,004 inputs waited over 5 s.
Raft saw nothing wrong, and the rule for silent nodes and gateways did not apply.

| Option | Why not |
|---|---|
| Rotate when a link is silent, as for gateways | A shard that is down would rotate the leaders of all its neighbours every second. |
| Rotate once through the members, then stay | Two needless leader changes in every neighbour for each outage. |
| Followers keep links to the other shards all the time | Three times the connections, for a rare fault. |
| The other leader tells the followers that it can't reach theirs | Fails if that leader is cut off too. |
| Probe on demand, and compare (kept) | |

The leader dials its followers as another shard's leader would, so Raft's protocol is unchanged.

The first sketch counted a shard as reached only if its leader answered. With two cut-off leaders no
follower then reaches anything, and both stay. Hence three levels: none, a follower, the leader. A
successor must be at least as good for every probed shard and better for one, so transfers can't cycle
while the network is constant. It must win two rounds, because a shard that returns between the
leader's probe and the follower's makes the follower look better once.

A follower may reach the shards and lack the nodes. It then gives the leadership back after 1 s and
declines probes for 10 s, which bounds that loss to about a tenth of the time.

On the simulated network a crossing that starts at the cut ends after 1.61 s, also when all four leaders
are cut off.

## A cut of only the connections towards the leader

Lost packets in one direction break every connection, so this takes a firewall rule. The leader's own links
work, so it never probed, and the other shard's followers reach it no better than their leader. With
`SimulatedNetwork::block_dials` a crossing had not ended after 40 s. Only the last option was built.

| Option | Why not |
|---|---|
| Send requests over the link in the opposite direction | No leader change, but a distant shard has no such link, and every sender must handle a change of path. |
| Rotate when no pings arrive | Rotates for ever if no member can be dialled. |
| Report which connections of the link are open | A dropped connection to a follower looks open for 15 s, so two blocked members alternate. |
| Dial the silent shard's replicas, and report the failures in pings and pongs (kept) | |

Each report adds one value to the vectors that the probe compares, so the same order excludes cycles. That
needs the report to outlive the silence: a failed replica is redialled twice a second, and named until it
accepts. A result counts after two equal rounds of 500 ms, since one round may span the end of a cut.

A distant shard gets no ping to answer. Its pings to shard 0 name the silent shard, and shard 0 tells that
shard to link to it. For the same reason shard 0 now always links to every shard, as it already did after
the first city event.

| Cut, on the simulated network, 30 seeds | A crossing that starts at the cut ends after |
|---|---|
| Three shards can't dial the leader and one follower | 1.76 to 1.87 s |
| Only a distant shard can't dial the leader | 1.86 to 1.97 s |
| One shard can't dial the leader, and one follower can't dial another shard | 2.31 to 2.46 s |
| Both directions, as above | 1.71 s; 0.1 s more, because silence is now sampled at the pings |

**Not covered.** Several such cuts at once: no leader can be dialled, so no report travels; or each member is
blocked for another shard, so none is better. The leader then stays.
