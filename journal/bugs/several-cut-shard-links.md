# With several cut links between shards, no leader was replaced

**Found by** the author of [the probe](../isolated-shard-leader.md), a model, who listed it as not covered.

**How it showed.** Four sets of cuts, each with a choice of leaders that connects all shards, were tried on the
simulated network. A crossing had not ended after 40 s in the first three, and took 18.8 s in the last. On real processes
the second set stalled a crossing for the 25 s that were watched; it now takes about 2 s.

| Cuts | Cause | Fix |
|---|---|---|
| No leader can be dialled | Reports travelled only between leaders. | They also go to the followers, which return them in the probe. |
| A leader lacks one shard, and its followers another shard's leader | A successor had to be no worse for every shard. | Members are ranked by their number of broken links, and then of shards that they don't reach at all. |
| Only two transfers in a row help | The first one gains nothing. | A follower that no report names ranks better, with a backoff. |
| Two leaders lack each other, and so do their followers | Both shards transferred at the same time, again and again. | The shard with the higher number waits two more rounds. |

Counting each direction of a link separately was rejected: a follower's inbound failures are unknown until it has
led, so every follower would look better. That asymmetry is kept only as the last criterion, where the backoff
bounds it.

Random sets of cuts between four shards were tried too, with 5% to 20% of the dials blocked, in one direction or
also in reverse. Of the 106 that cut two leaders and had a solution, 81 were repaired within 5 s, 96 within 10 s and
100 within 40 s. The other 6 were not. Among the 10 without a solution, the worst had 7 transfers from
the 20th to the 40th second.

**Tests.** Four cases in `districts/isolated_leader`.

**Cost.** If only the higher shard can repair a link, that takes 1 s longer. A round now lasts 0.5 s also when dials
are refused at once.

## Leaders settled on a cut link

**Cause.** The search never passed through an equal or worse choice of leaders.

**Fix.** After at least four rounds in which a follower reaches a missing leader but none ranks better, a random follower
takes over, with a backoff. A shard that is down causes no such transfer.

**Measured** on 120 random sets with 15% to 45% of the links cut. Of the 102 that cut two leaders and had a solution, 7
remained after 120 s, and now 2 do. The other five took up to 109 s. Without a solution, the second minute had up
to 4 transfers instead of none.

**Tests.** `LocalMinimumTest`. Its `KnownDefectRepairExceedsFiveSeconds` remains: a joint choice would need every member's
reachability in one shard, across the same cuts.

**Cost.** Such a transfer can interrupt a working link for some seconds.

## An attempt to repair that minimum in 5 s

These are the times of `LocalMinimumTest`, with its one seed.

| Change | Leaders are connected after |
|---|---|
| None | 16 s |
| **The rounds in a minimum follow each other without the interval of 1 s** | 7 s; kept |
| Also two rounds instead of four, with or without the random delay | Not within 30 s |
| Also one round, without the random delay | Not within 30 s |

With fewer rounds, the shards probably transfer before the effects of each other's transfers, and the backoff then holds them. That repair takes
three transfers in a row, of about 2 s each, so the defect stays. No choice of leaders can have a general bound, since some sets of cuts have no
solution; relaying through followers would, but is a second path for every message between shards.

**That time depended on the seed.** One more message to the gateways made the test of 10 s fail. Of 40 seeds, 21 met that limit without the message and 18 with it, and
34 and 35 were repaired within 30 s. So the test was wrong, and `RepairOftenTakesAtMostTenSeconds` requires 5 of 20 seeds.
