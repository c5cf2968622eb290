# Interiors: partitions by instance, and instances at run time

## The problems

Copies of one apartment have equal coordinates, and the k-d tree of 0.6.0 cut only x and y. On six server vCPUs, 1,000
interiors with 2,000 actions of 0.8 ms per second stayed in one partition: its clock fell to 11%, the p99 reached 4 s, and
16% of the actions were refused. With spread coordinates the p99 was 64 ms at the full clock rate. Each instance also had
to be in the definition, so with 5,000 of them each login downloaded about 100 kB.

## Partitions

| Option | Verdict |
|---|---|
| One partition per interior | 1,000 batches in each step. Not built. |
| Shift each instance by a hash of its id, and keep two axes | It needs no new field, but every user of an area must apply the shift, and cuts still run through interiors. Not built. |
| A third axis over a hash of the id | New ids would spread at once, but `status` could show no range. The planner splits a growing range anyway. Not built. |
| **A third axis over the id** | A stored map has no range and covers every instance, so old logs replay unchanged. The rules version rises, because an older replica would grant to another partition. |

A cut by weight compares the best cut between instances with the spatial one. Balance alone was not enough: the spatial
median of a pile of apartments is perfectly balanced, and divides every one of them. So weight within the handoff margin
counts against a spatial cut. A world with one small interior never gets an instance cut, and plans as before.

`node bench/features/interiors.js 0.16 --iterations 30000` ran on three vCPUs of a machine with a load average of 70 to 90,
clients included. That is 160 interiors and 320 actions per second of about 3 ms, slightly more than one node can run. The
three variants alternated:

| Variant | p50, ms | p99, ms | Lowest clock rate | Refused of 3,171 | Partitions with players |
|---|---|---|---|---|---|
| 0.6.0, equal coordinates | 313, 1,383, 938 | 2,527, 3,386, 3,025 | 11% | 2, 102, 19 | 1 |
| 4cfcf3ee, equal coordinates | 49, 48, 54 | 133, 122, 193 | 100% | 0 | 2 or 3 |
| 4cfcf3ee, `--spread` | 52, 59, 51 | 266, 177, 111 | 100% | 0 | 4 |

The full size ran with the generator that had measured 0.6.0. It is not in the repository, and its clients decode only their
results. The servers had six vCPUs and the generator two, on a machine with a load average of 28 to 44. The variants alternated:

| Variant | p50, ms | p99, ms | Lowest clock rate | Refused of about 12,100 | Nodes' cores; the busiest |
|---|---|---|---|---|---|
| 0.6.0, equal coordinates | 772, 1,021, 2,058 | 2,950, 2,950, 3,532 | 11% | 194, 274, 1,748 | 1.04; 0.99 |
| 69da7fa0, equal coordinates | 37, 35, 41 | 66, 61, 83 | 100% | 0 | 1.65; 0.52 |
| 69da7fa0, spread coordinates | 35, 42, 42 | 62, 210, 85 | 100% | 0 | 1.68; 0.49 |

The 1,000 players were in eight partitions. So equal coordinates now run like spread ones; on this shared machine, one run
of three was within the required 64 ms.

`node bench/features/interiors.js 1` has the same load with the whole TypeScript client, whose processes then limit the
latency. With 500 clients per process, eight idle vCPUs gave a p99 of 632 ms, the control 625 ms, and bd5bae22, which has no
instance cuts, 3,969 ms at a clock rate of 11%. The first guess, the nodes' new fair queue, was wrong: the former scheduler
gave the control the same figures. With 250 clients per process the p99 was 242 ms on shared vCPUs, the processes were 74%
busy, and their sends alone lagged by 64 ms.

**The goal of 10,000 interiors is missed.** One run on the same eight vCPUs, with 2,000 actions and 5,000 moves per second,
divided them among 20 partitions, but had a p99 of 3.3 s and a lowest clock rate of 11%. The CPUs were saturated: 0.6 of
them was idle, the gateways took 1.9 cores, and the generator lagged by 449 ms, so the run is invalid. It needs a larger
machine.

Districts still ignore instances, because the position invariant lets a gateway find an object from its coordinates.

## Instances at run time

An instance id has 32 bits in poses, slices, topics and the client protocol, and an object id has 64. So an instance can't
simply be an object.

| Option | Verdict |
|---|---|
| A record per instance with a list of occupants, which each entry updates | Every path that moves an object, also `enter` and staff commands, would have to fetch or borrow that record. Not built. |
| The same, with arrivals and departures as messages; a returned arrival evicts | Correct in any order, if the list has signed counts. But it needs the record's id from the instance's, through a key that is claimed only after the creation, and it wakes every offline occupant. Not built. |
| A marker object in the instance, whose absence evicts | It needs a subscription in every shard for each instance, and a wrong absence deletes furniture. Not built. |
| A log record that adds to a replicated set | It needs a rule, a relay between shards, and cases in restores and both oracles. World fields have all of that. |
| **A table in hidden world fields, and eviction by the owner** | No log rule and no state in the occupants. An entry checks a local copy. |

The table has one bit per id, or a list if that is shorter, in pages of 4,096 ids. World fields are last-writer-wins, so
one account serializes the changes. Keeping the table in that account would not do: a reservation can precede the previous
change's, and the newer page would then lose. Instead the account counts the changes, and a handler waits until its node's
pages add up to that count. The replaced page is then the latest, and the commit raises the version above it.

The id of a copy has its template in the high bits, so a client needs no list. Stored worlds may use any id, so only the
ranges of declared templates count. Translating a copy's id into its template's at the gateway would have given released
clients the level too, but the id also appears in pose reports, events and public state.

`node bench/features/instances.js`, one run each on four busy vCPUs, with 20 players in all districts:

| Operation | 1 shard | 4 shards |
|---|---|---|
| Create 5,000 copies with 10 props each | 5.1 s | 4.8 s |
| Delete them, until the props are gone | 2.8 s | 3.8 s |
| Delete one, until its player is outside | 0.06 s | 0.06 s |
| The definition of a login, with 5,000 copies | 118 bytes | 228 bytes |

Each change sends all pages to every node and gateway. A page takes up to 550 bytes, and about 30 once its copies are
deleted, so a template that has used all its 16 million ids costs at least 120 kB per change. If a repair loses a change that the
registry has counted, and no other shard had its page, creations and deletions wait forever. No test has produced that.

## What the random workload found

Rooms in a fifth of the simulator's seeds found two older faults of the gateway's views. No earlier workload had changed
instances.

- Until the cells after a teleport were confirmed, a view kept the tiles of the former instance, and updated a former
  partner in them. A first fix only removed that partner. In 2 of 260 seeds the stale objects then outlasted a return to the
  city, and left while they were in range. The frame then dropped the tiles of other instances,
  and a later seed showed the same fault after a distant teleport within one instance. It now drops every tile that is out
  of range.
- While one shard's feed was late, a client's own group kept a former member that was in another instance (8 of 540 seeds).

With the fixes for instances, 600 seeds with rooms passed. Without the eviction of a root that arrives after the deletion, 1 of 30 such
seeds and the test of the offline character fail.

A login could precede the eviction of its offline character, and then entered the deleted room's zones. The test passed by
the luck of its random stream, until another change shifted that. The eviction now runs before the login.
That first fix missed a handler that waits, as for any `find_by_key`: the login overtook it, and `on_login` and
`on_zone_enter` ran in the deleted room. The node now ignores an offline character's login, which its gateway repeats,
while that handler waits. Delaying only the presence handlers would still have recorded the entry into the room's zones.
