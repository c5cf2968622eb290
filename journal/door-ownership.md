# Which shard has a door

**Problem.** A door could be in any shard within 256 m of it, or in an outbox. A node therefore needed
every shard within 320 m of a character. So that a stopped shard did not stall that whole strip, the
node gave up after 250 ms and ignored the doors that it lacked. It also lost a door that was in transit
during a snapshot, or for more than 10 s. We found this by reading the code, not in a run.

| Option | Outcome |
|---|---|
| Remove the timeout | Stalls everybody within 320 m of a stopped district, and still misses a door in transit. Not built. |
| Also put outboxes into the feed | Covers the transit, but not the stall. Not built. |
| Let a door visit, and leave a copy in its district | A second kind of loan, with new log rules. Not built. |
| **A door never leaves its district** | Chosen. A step waits only within 1 m of the silent district. No schema or log rule changes. |

A door changed its shard in four ways, and each needed a rule:

| Way | Rule |
|---|---|
| It moved to a shop or prop with a lower id, or a script pulled it | Its `TargetParty` has the highest rank and an unbounded extent. The other party moves, or borrows it. The rank is necessary: a pending link can't use a loan, so it would wait forever for the door to move. |
| The anchor of its group was in another district | The door replaces the anchor in the handoff planner. A door has no parent, so a group has at most one. |
| It was created or teleported within the 16 m hysteresis, or the 224 m margin | A door has no margin, and the same batch seals it. It blocks from its import, as other effects across shards apply from theirs. |
| 0.2.0 stored it in a neighbour | It leaves in its owner's first step. Until its import it may not block; that is an upgrade step. |

**A second instance.** Movement checked its doors once per adoption or transaction, for the driver only,
and then trusted the prefetch. A character that walked into a cell without an answer, or a trailer in
another cell, ignored that cell's doors. Each moving member now checks its own path in each step, which
costs two map lookups and a clock read. We have not timed that.

**The path, not a radius.** A wait for everything within one maximal step would hold a character at the
border until the shard returns, even if it turns away. So the check uses the commanded displacement.

**What remains.** A node that is cut off from a running neighbour keeps using the last saved state of the
doors that it has. A lease on that state would stall those steps too; we did not build it.

All 8 tests of `tests/districts/doors_test.cpp` fail on the previous code.
