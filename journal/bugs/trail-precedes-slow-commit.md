# A trail from before a slow commit hid an area event

- **Found by:** a sweep of the simulator, seed 6012075 at c9b29228, on one shard.
- **Symptom:** A player got neither a chat nor the gap flag. The same record had teleported its character to the speaker.
- **Cause:** Packet loss delayed the record's commit by about 200 ms. Meanwhile the gateway fetched the character's trail for an earlier event, and the leader answered from index 1056. The chat at index 1074 was stamped before that request, so `TrailStore::has_trail` took the trail to cover it. Its last sample was outside the area.
- **Fix:** A trail decides only the events that the gateway had received when it requested the trail.
- **Test:** `EventDeliveryTest.TrailFromBeforeTheCommitOfAnEventDoesNotDecideIt`
