# A stale viewpoint removed an object in range

**Found by** a sweep of the simulator (seed 7007379 at 4eeb242b), and on real processes by an independent model tester. After a teleport of 15 m, a crate
96 m away left the view.

**Cause.** The client measures from its viewpoint, which became urgent after 16 m, but the exit margin is 10 m. The crate was coupled to a near cart, so it got a row.

**Fix.** A viewpoint is urgent once the viewer is 8 m from the one that the client has. Above 40 m/s, a viewer now gets tile updates more often than at 5 Hz.

**Tests.** `ViewRangeTest.CoupledObjectStaysInViewAfterATeleportOfAnyLength`.
