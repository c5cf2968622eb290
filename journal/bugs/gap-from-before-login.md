# A gateway switch reported a gap from before the login

- **Found by:** the long audit on one shard, seed 304. The audit then accepted the flag, until a model reviewer of that change reproduced it.
- **Symptom:** After a replica's restart, a session that logged in later got `has_event_gap` at its first gateway switch.
- **Cause:** A restarted leader reports its checkpoint's index as a possible loss. A gateway whose feed had passed that index rightly ignores it, so in a stream without later events its clients had no position. A gateway that subscribed later has the loss, and doesn't know the login's time.
- **Fix:** A new session's position in each stream starts at the index that its own shard's feed has passed.
- **Rejected:** Raising the window's last index to an ignored loss misses a first gateway that never heard from that leader. Taking the recovery count from the window would skip events if another shard relays them while the own feed still has a lost index.
- **Tests:** `EventViewTest.SwitchReportsOnlyAGapFromAfterTheLogin` and `gap_from_before_login.js`, which failed in 3 of 3 runs without the fix.
- **Cost:** Up to two positions per linked shard in a first frame. The flag can still be spurious for a quiet stream of a shard to which the first gateway had no link at the login.
