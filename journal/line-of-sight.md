# Keeping a character behind a wall

**Problem.** Reach was a distance. A prisoner boarded a car 5 m away, or flew over the wall.

Every nearby action and every attack now tests one straight line against the boxes that movement uses.
Limiting it to `mount`, `take` and `attack` would have left `give`, `grapple`, `enter` and scripts.

| Case | Decision |
|---|---|
| A door in a wall's gap | The line to its center crosses the wall from most directions, so it ends at the door's nearest point. |
| A shop or a portal placed inside a building's footprint | A box that contains an end does not count, so existing worlds keep working. |
| A node that has not loaded the doors yet | The action, the attack or the step waits for them. Without that, the first action after a handoff passes. |
| Open a door and take, in one message | The partition's own doors were indexed after the whole input. They are now indexed at each commit. |

**A seam.** A building included its minimum faces and a door did not, so a line exactly along the
door's lower edge touched neither. A pose report can name that line. The door is now one quantum wider.

**Flight.** A switch would force a game with jumps to allow flight over every wall. The world sets a
ceiling instead, which is 0 by default. Gravity was rejected: the server knows no stairs or terrain.
A move may always descend, so nobody is stuck where a teleport has put them.

**An incapacitated driver.** Reordering `riders` at each change of health would keep "the first rider
steers" for clients, but it makes damage write to the vehicle, and a revival must reorder again. The
driver is derived instead: the first rider that has health.

The checker has its own geometry. It demands the exact answer for a door of the actor's partition, and
accepts either answer for another partition's door that has changed within 20 steps.

## Refusals without a cause
A sweep at ec95fb9 reported `RESULT_OBSTRUCTED` without a cause in five seeds. The first guess was a stale
door ghost. That was wrong: the node had the right doors each time.

| Seeds | Cause | Fix |
|---|---|---|
| 19626, 27367, 31704 | The target was a moving NPC. Its early step overtook the unsent refusal, so in the log it had left the door's shadow. Any other answer that depends on an NPC's position could be reordered so. | The node sends the transactions that have only read an NPC before the early step. |
| 12484, 29360 | An earlier transaction of the same batch had teleported the door into the line. The checker indexed doors only at the end of a batch, and would also have accepted a success through that door. | The checker indexes a door at each operation. |

Leaving the read NPC to the ordinary step would save one record, but needs a lookup in the NPCs' hot loop.

Sixteen more seeds had the same report, and pass with these fixes. Three other cases had other causes:

| Case | Cause | Fix |
|---|---|---|
| Seed 60017: a success through a door | The door was teleported from another shard, and granted 2 ms before the batch that had the action. The checker took the door for one that the node already owned. | A door counts as own once the node has written it, or has stepped further than it can without the grant. Until then the rule for other partitions' doors holds. |
| A four-shard audit: the same report | The door was closed in another shard, and its return waited 1.3 s for a stalled leader. A ghost in transit was dropped after 250 ms, so the door blocked nobody; a scripted test reproduces that. The log doesn't show whether the audit's node had the ghost. | A door that changes its shard without a teleport keeps its ghost for 10 s. The audit has the checker's rule for grants. |
| Seeds 56434 and 59483: chat refused as `RATE_LIMITED` | After an outage of all replicas the world clock resumed at the last record, up to 0.9 s before the node's unsaved steps. The checker took those steps for a lower bound of the clock. Wall clock steps, the first guess, played no part. | Within 9 steps of a new term the bound is the old term's last record. |

Still open: no snapshot has a door in transit, so a node that subscribes or gets a new leader meanwhile lacks it.
