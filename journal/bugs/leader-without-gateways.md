# A leader that no gateway reached stayed the leader

**Found by** an independent model tester of the log.

**How it showed.** A firewall reset the gateways' connections to the leader, or a replica was elected after those
connections had timed out. Every session expired, while `nimbara status` looked healthy.

**Cause.** The detector counted only open connections that were silent. A leader without any connection can't
tell a cut from a district without players, or from gateways that are all down.

**Fix.** The leader asks. After 0.5 s without contact with a role, it starts the probe that already compared the
links to other shards. Each member sends its gateways and nodes a `PresenceRequest`, and a follower takes over
only if it gets a reply from a role that the leader lacks. That replaced three detectors, their backoff and the
suspension of candidates. Paused peers no longer rotate the leadership: 16 pauses of up to 3 s had caused 18
transfers in the simulator.

| Rejected option | Why |
|---|---|
| Rotate with a backoff, as for nodes | It causes [a long wait](returning-node-waits-for-backoff.md), and rotates every district without players. |
| Compare open connections | That of a paused or vanished peer looks open. |
| Ask only the followers' peers | A node that waits 2 s for the pool sends the leader nothing, and each transfer would restart that wait. |

A node's link to a neighbouring shard does not reply. It would hide that shard's lack of its own nodes.

**Tests.** `simulator/leader_without_peers`. `IsolationTest` in `shard/session` now has a mock follower. One of its
assertions had required the bug: no transfer after the gateway's disconnection.

**Cost.** Two new peer messages. The leader of a district without gateways dials its followers every 1.5 s.
