# A first frame had only a part of a stalled shard's objects

This bug is open.

- **Found by:** a sweep of the simulator, seed 7014772 at 4eeb242b.
- **Symptom:** The first frame after a gateway restart lacked a shop 4 m away. The shop stayed absent for at least 300 ms.
- **Cause:** Shard 0 changed its leader repeatedly. Its feed had brought the character, but five cells were unanswered, and the gateway counted the feed as stalled. A stalled shard doesn't delay a first frame, and sets `is_view_stalled`. The simulator's audit expects all objects of a shard with a recent index, or none.
- **Undecided:** Whether the gateway should withhold the whole shard, or the audit should accept a partial shard in a frame with that flag.
- **Test:** None yet.
