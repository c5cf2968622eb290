# A trail from a former shard hid an area event

This bug is open.

- **Found by:** a sweep of the simulator, seed 7014245 at 4eeb242b, on four shards.
- **Symptom:** After its gateway had been paused for 2.4 s, a player got neither a chat nor the gap flag. Its character had changed shards three times meanwhile, and the chat's record had teleported it to the speaker.
- **Observed:** The gateway decided by one sample, the character's departure from shard 1, which preceded the chat by 1 s.
- **Inferred cause:** While it read its backlog, the gateway requested a trail from shard 1, which its mirror still had as the source. The chat's receipt had the same time as that request, so `TrailStore::has_trail` accepted the trail. Nothing in a reply says that its newest stay has ended.
- **Proposed fix:** Use a trail only if its request had the viewpoint's present epoch, or mark a stay that ends in a departure.
- **Test:** None yet.
