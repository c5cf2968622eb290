# What the feed costs the leader

**Problem.** At 3,000 players the feed was 20 to 29% of the leader's thread. Each step of each player was
encoded as a whole Protobuf object for the subscribers of its 512 m cell or its holder, and finding
its recipients took time quadratic in their number.

| Option | Result |
|---|---|
| Send those subscribers the slices of the players' 128 m cells | Not built: most rows there are NPCs'. |
| Re-encode the players' relative rows | Not built: a second encoder of a format that was being changed, and a missed row corrupts the copy. |
| Absolute pose rows, encoded once and grouped by cell (kept, d28e920) | One lookup per cell and one per player, then copies of bytes. |
| One buffer per record instead of per cell (kept) | A follower's slot took 3.2 instead of 5.5 ms; no gain on the leader. One run on a busy machine. |
| No update for a batch of actions that doesn't concern the gateway (kept) | Not measured by itself. A gateway now asks for the index when a switching client is ahead of it. |
| Changed fields instead of upserts for transactions | Not built: the festival has about 70 steps of players for each action. |

`feed_benchmark`: 10,000 moving players, 500,000 moving NPCs and 20 gateways, without sockets and TLS. The
old feed was compiled against the same libraries. Three alternating runs on an idle 8-vCPU cloud VM:

| Per slot of 50 ms | Before | At f14f561 |
|---|---|---|
| Leader's CPU time, ms | 22.0, 21.0, 20.2 | 10.8, 7.3, 10.4 |
| A replica without subscribers, ms | 0: followers had no feed | 3.1, 2.3, 3.5 |
| Bytes to all gateways, kB | 2,995 | 2,242 |

The benchmark's characters have almost no state, so real upserts are larger than its old ones.

**Roofline.** Copying 2.2 MB twice takes about 0.4 ms, and 36,000 hash lookups about 0.4 ms if they hit the
cache. We are ten times above that. The profile is flat across the lookups of slices, of pose rows and of
the players' objects, which suggests cache misses: applying a slot evicts the tables.
