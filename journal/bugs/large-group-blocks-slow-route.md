# A large group blocked a slow route between shards for good

**Found by** an independent model tester of the core. One player with 7.5 MB of items crossed a link of 10 Mbit/s. No later
payment on that route ever arrived.

**Cause.** The pings waited behind the import. After 3 s without a pong, the sender took the link for silent, reconnected,
and sent the same import first.

**Fix.** Every 100 ms, a leader sends a pong on each shard's connection on which more of an incomplete message has arrived.
The sender's own queue is no evidence of progress, because the buffers on the path can hold several seconds of it.

**Test.** `tests/system/reproductions/fixed/districts/large_group_blocks_slow_route.js`.

**Cost.** Ten small messages per second during such a transfer. Later imports still wait for the large one.
