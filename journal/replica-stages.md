# Taking the input relay and the feed off the apply thread

## Problem

With 520,000 NPCs and only 500 players, the leader's thread was 53 to 65% busy, and an action's median time to its node
rose from 5 ms to between 9 and 13. Inputs waited in the socket while the thread applied the NPCs' batches. For 10,000 players
the estimate was 0.75 to 1.1 cores. Twenty gateways' snapshots cost that thread over a second.
Applying fewer entries per poll had already [failed](leader-cost.md).

All figures below are from a 32-core VM **that other work kept busy**, on four of its CPUs. "Before" is 574249b6, and
"after" is that commit with only the stages added.

## Connections

| Option | Result |
|---|---|
| One connection per stage, which nodes and gateways dial | Not built. It triples the connections, and each can fail alone. An input could pass its character's grant, and an old update a new `LeaderStatus`. |
| Apply reads and writes every socket, and the stages only compute | Not built: inputs would still wait for apply. |
| One connection, which one stage reads and every stage writes (kept) | No message, address or client changed. The send queue was already thread-safe for the sender threads. Apply queues a grant before it publishes the route, which orders them. |

A gateway's socket moves to the relay's thread after its TLS handshake. Its other requests then take one more hop.
The first version read them only in apply's poll, so later messages of nodes overtook them. Apply now reads them before each
message. With every replica starved, the leader then lost its gateways in 1 of 40 simulator seeds instead of 3.

## Routes

| Option | Result |
|---|---|
| A table of all online characters, built when a leadership starts | Not built: it adds work to a failover, and needs rules for hidden and imported characters. |
| A cache that apply fills when it sees a character's first input (kept) | A new leader builds nothing. Logins, imports and dormant characters keep their code on apply. |

The leader used to send a character's *queued* moves ahead of its grant. Those arrive after the step's deadline, so no
step that catches up needs them, and they now follow the grant. Returned moves still precede it.

## The feed's state

| Option | Result |
|---|---|
| A mirror in the feed stage of every replica | Not built. At 18 to 32 ns per row, 520,000 rows would cost each replica 9 to 17 ms per slot, more than the whole feed, and about 90 MiB. These are estimates. |
| A mirror only on the leader | Not built: a new leader would have to copy the world before it could answer a subscription. |
| Apply copies a whole snapshot, and the feed encodes it | Not built by itself. The copies below take 28 to 34 ms per gateway, which would be one call. |
| Apply copies parts of 2,048 objects, and the feed advances the earlier parts (kept) | The copy exists only until its last part arrives. A follower sends its feed stage nothing. |

`feed_benchmark`: 10,000 players, 500,000 NPCs and 20 gateways, without sockets and TLS. Three alternating runs, in ms of CPU time:

| | Before, one thread | Apply | Feed |
|---|---|---|---|
| A slot on the leader | 12.5, 12.3, 9.8 | 3.8, 3.9, 3.5 | 6.4, 6.5, 5.8 |
| A slot on a follower | 4.5, 4.1, 3.6 | 3.0, 4.4, 3.1 | 0.1 |
| All snapshots, 27 MB | 1,410, 1,217, 1,289 | 612, 630, 684 | 997, 1,062, 1,189 |
| Their longest call | Not measured; a gateway's share is 61 to 70 | 2.4, 2.3, 4.4 | 2.7, 3.8, 2.3 |
| All gateways resume | 25, 25, 21 | 8.2, 5.8, 5.0 | 17, 14, 13 |

**A wrong guess:** a copy was expected to take 200 ns per object, and takes about 900. The id, the object, its motion block
and its reference count are four dependent cache misses. Prefetching the data, in three more alternating runs, took
apply from 566, 649 and 630 ms to 511, 613 and 516, and the feed from 895, 1,056 and 999 to 736, 859 and 725.

**Roofline.** Apply's remaining 3.5 ms per slot are the pose rows of 10,000 players and the objects that change their cell.
At three cache misses of 100 ns per player that is the floor, until players' rows are columns too.

## What the threads cost

500 players, 52,000 NPCs, 4 nodes and 2 gateways on two cores, with the bots on two others. Seeds 911 to 913, alternately, over 10 s:

| | Before | After |
|---|---|---|
| Leader's apply thread, ms per s | 210, 218, 205 | 165, 139, 158 |
| Its relay; its feed | | 35, 35, 39; 37, 32, 39 |
| A follower's apply thread; its stages | 103, 105, 107 | 99, 78, 84; 0 |
| Context switches of the leader per s | 1,112, 996, 932 | 1,752, 1,857, 1,673 |
| Leader's memory, MiB | 82, 82, 82 | 85, 85, 86 |
| Cores of all servers | 1.51, 1.60, 1.83 | 1.58, 1.34, 1.49 |
| Moves' p99, ms | 126, 128, 288 | 181, 99, 107 |

Relative to a follower of the same run, the leader's three threads cost 0.04 to 0.07 core more than its one did, or 2 to 5% of the
servers. That fits the additional wake-ups. The totals differ by more between runs. The third run before failed its check.

With 200,000 NPCs, both versions saturated the two cores and all six runs failed. Moves' p99 was 926, 939 and 1,098 ms before, and
1,057, 570 and 243 after. **The gain in latency was therefore not measured:** it needs a free core for each stage.

## Failures

Raft sees only the apply thread, so apply pings both stages. It counts unanswered checks and not time, because a pause of
the whole process would otherwise look like a hung stage. A stage's wait for a CPU adds to the [leader's lateness](slow-leader.md).
The feed has no timer for its update in each slot, or a hung apply thread would look alive to subscribers.

The end of a leadership waits for both stages. Revoking their access to the connections was considered, but would drop the
moves that wait in the relay at each planned transfer.

Longest stall in ms, with 300 players and 22,000 NPCs, seeds 921 to 923:

| Leader | Before | After |
|---|---|---|
| Stopped with `SIGTERM` | 191, 173, 122 | 128, 112, 165 |
| Killed | 158, 117, 116 | 128, 112, 280 |
| Paused | 359, 381, 388 | 430, 438, 420 |
| Paused, first fault of seeds 931 and 932 | 409, 436 | 426, 400 |

The third row suggested a lost slot, which the fourth did not confirm. The 280 ms were not traced.

## Found on the way

- A new random stream in the simulator showed that a formerly starved node got players back after three good samples. It now stays suspect for 2 s.
- Pausing stages in the random runs led to a [lost area event](bugs/events-at-transient-poses.md), whose cause was older than the stages.
- The first test of a snapshot from several parts passed without the code that applies slices, because later upserts repaired the copy.
- If all replicas are starved, a follower's lateness dips below 20 ms by chance, and causes a needless election. Requiring 2 s below that
  limit, and 5 ms at first, left 1 failure in 40 seeds instead of 13. The cost is that a starved leader is replaced about 0.8 s later
  if its followers have 5 to 20 ms of lateness, and stays while theirs keeps crossing 20 ms.
