# Frames lacked the objects around a teleport's destination

**Found by** a patched simulator, and on real processes by an independent model tester. While only the gateway's requests stalled, current frames lacked a
shop 4 m away for 1.5 s.

**Cause.** A running session did not check whether its new cells were answered.

**Fix.** Such frames have `is_view_incomplete`, and the answer makes the tile updates urgent. If the character's shard still sends steps but has answered nothing
for 300 ms, the frames pause, with their results and events. [Waiting for every cell](../complete-views.md#incomplete-frames) was rejected.

**Tests.** `IncompleteViewTest`.
