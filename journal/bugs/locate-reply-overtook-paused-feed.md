# A LocateReply overtook a paused feed

**Found by** a model developer reading the code ([merged-feeds.md](../merged-feeds.md)).

**Cause.** A gateway drops a sealed object if the destination replies that it has it and has not sent it. After
a queue overflow the feed paused, but replies did not, so the object flickered.

**Fix.** The leader ignores a `LocateRequest` of a subscriber that is behind. Gateways repeat it every 150 ms.

**Test.** `FeedTest.LocateReplyDoesNotOvertakePausedUpdates`. The flicker was not reproduced on real processes.

**Cost.** A search through such a link waits for the end of the replay.
