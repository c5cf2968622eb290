# A player walked through a closed door at a border

**Found by** a model developer reading the code ([door-ownership.md](../door-ownership.md)); an independent model
tester of known bugs reproduced both cases.

| Case | Cause | Fix |
|---|---|---|
| The node is cut off from the door's shard. The player passed 12 s after the door had closed. | A topic stayed ready for ever. | The node probes each neighbour every 100 ms. Its copies count as unknown once the latest answered probe is 500 ms old. |
| The door was created across the border, and its shard is paused. | A sealed door blocked nothing, and one that was created and sealed in one batch was in no feed. | The feed [reports it](crossing-object-at-gateway-switch.md), and it blocks as sealed. |

The age counts from a probe's send time, since silence alone misses a feed that arrives late. It omits most of
the node's long steps; otherwise an overloaded node would close its borders. The bound chooses between waiting and
reading a recent saved state. A round trip for each step would be exact, but would slow every crossing.

Waiting only at known doors would keep more players moving, but misses a door that was built during the cut.

The first version sent the probes that follow a snapshot only when a step needed it, which skips that step. One run of
`borders.toml` on four shards violated P24 with it, on a busy machine; one run with immediate probes passed.

**Tests.** `BorderDoorTest.ANodeThatIsCutOffDoesNotTrustAnOpenDoor` and `ADoorBlocksBeforeItsImport`.

**Cost.** Steps and lines of sight within 1 m of a silent district now always wait; before, only those of a
node that lacked its doors did. The audit's rule for what needs a stopped shard follows that. Each link to a
neighbour carries up to ten probes a second.
