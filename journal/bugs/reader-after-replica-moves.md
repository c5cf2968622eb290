# Former replica addresses stalled the console and the backup

**Found by** an independent model tester of operations. After eight replica moves, a planned restart stopped both readers for
40 s. The console answered with a balance of 133 for 296, with status 200, and was ready. With two silent addresses a reader
never read from the leader at all.

## Causes

- `StreamClient` had an address list of its own, which only grew, and gave each address 5 s in turn.
- It left the leader if it had last done so 10 s ago. A cycle of over 10 s made that true on each arrival.
- The lag was counted in entries, against the replica that the stream had last heard from. A stalled stream had no lag.

## Fix

- The stream picks among the members that its `LogLink` is connected to, which already dials in parallel and forgets former
  addresses. It takes the one that it has not dialled for longest. The 10 s on the leader count from the arrival.
- A follower that leaves a request unanswered also loses the link's connection, and so is no candidate until it answers.
- `StateAge` records when each request to the leader was sent, and the index in its reply. A copy's age is the time since the
  latest request whose index it has. One figure covers a stalled stream, a slow reader, a cut route and a pause of the console.
  This reverses a choice of [console-cut-off.md](console-cut-off.md): after a long checkpoint the copy really is old, so a read waits.

| Rejected | Why |
|---|---|
| Reading on the link's own connections | A replica keeps one stream position per connection, which the requests for the leader's index would reset. |
| A round trip to the leader for each read | Only reasoned about. It removes the 3 s of tolerance, but adds up to 100 ms to each read, and fails while only the leader is unreachable. |
| Status 503 for every request while a shard is outdated | The history and the other districts must stay readable in an outage, so those answers name the shard instead. |

**Measured** with the finder's script, once: the oldest answer was 90 ms old, and the longest time without a backup file 605 ms.

**Tests.** `history/city_follower_test.cpp` and `fixed/console/console_answers_from_outdated_copy.js`.

**Not solved.** While the leader is unreachable, a follower that grows but lags makes the copy look recent.
