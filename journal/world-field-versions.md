# A quorum orders the assignments of world fields

## Problem

The world clock was the version of an assignment. A restarted shard's clock is behind, so its confirmed assignment lost
to an earlier one.

## Options

| Option | Verdict |
|---|---|
| A restarted shard first hears from shard 0 | It only narrows the case, and still trusts clocks. |
| An object that handlers borrow, or a version from shard 0 | Right, but every assignment would wait while shard 0 is down. |
| A quorum of the shards reserves each version | Chosen. With four shards, any one may be down. |

No design lets every running shard assign. If two disjoint sets of shards can each confirm an assignment without the
other, then neither can tell which was first, except by a clock. So the sets must intersect. With two shards only one can
assign alone, and that is shard 0.

## Details

- The first round guesses a version above the leader's highest, which is nearly always enough. Otherwise the answers give
  one, and the second round needs no check, so competing leaders can't starve each other.
- A handler may run long after its reservation, and must then exceed a value that it has read. So a reservation covers
  2^24 versions, and adding 1 stays within a reserved range.
- A reservation is no dependency of the cut. A forced recovery skips 2^48 versions instead, which clients see as an epoch.

## Cost

An assigning handler runs twice, and each round is one record in every shard. Concurrent handlers of a shard share a round.
