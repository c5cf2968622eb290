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

**Not covered.** A cut that only stops connections towards the leader, while those that it dials work. Lost
packets in one direction break both, so it takes a firewall rule.
