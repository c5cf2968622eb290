# A stale viewpoint removed an object at the edge of the view

This bug is open.

- **Found by:** a sweep of the simulator, seed 7007379 at 4eeb242b, on one shard.
- **Symptom:** An object 99.8 m away left a view, whose radius is 100 m.
- **Cause:** The viewer had teleported 11 m, and the client still measured distances from the former viewpoint. A viewpoint is sent only with tile updates, which become urgent after 16 m, but the exit margin is 10 m. The object was coupled to a near one, so it got a near row, 110.3 m from that viewpoint.
- **Proposed fix:** Make the tile updates urgent once the viewer is over 8 m from the sent viewpoint.
- **Test:** None yet.
