# Turning the promises into checks

Several definitions leave room for a check that passes too easily. The options here were reasoned
about. The tests in `tests/checker` show that the chosen ones fail on a corrupted run.

## View completeness

| Option | Flaw |
|---|---|
| Updates received over updates required | A gateway that sends extra updates of some objects hides missing updates of others. |
| One update in each fixed window of N steps | Permits a gap of 2N - 1 steps, and depends on the phase. |
| A deadline of N steps for each waiting change (chosen) | None found. Updates every 5 steps fail a 4-step tier, and every 11 steps fail a 10-step tier. |

"The 64 nearest changing objects" needs one consistent state, but partitions save their steps one
after another. Ranking after every batch would demand near sets that no frame could show. The checker
ranks once per round, when the highest slot advances. It counts only objects that changed in that
round, which gives the largest near radius and so the strictest requirement.

## Fault windows

With a plain overlap test, an input without a result has an infinite interval, overlaps every later
fault, and drops out of scope `steady`. Only the first second of a wait is therefore compared with
the windows.

## Stalls

The first version skipped a gap between own updates if a requested close fell inside it. Updates
still arrive between the request and the saved logout, so the next gap spanned the player's offline
time, and `market_day.toml` reported a false stall of 2,947 ms. A gap now counts only inside one
session. The next run of that scenario reported 424 ms.

## Clock rate

A closed door or a waypoint shortens a step without slowing the clock. Dropping every short step
would also hide a server that moves everything at 90%. An interval is dropped only if the checker
finds the cause itself: a door or the city's edge within reach, or a change of an NPC's velocity.

Intervals are consecutive, not sliding. The minimum over all sliding intervals falls below 0.99 when
any single batch is 51 ms late, which the latency and stall metrics measure already.

## Coverage

The conditions are taken literally, so the smoke scenario reports 3 promises as held and 23 as not
exercised. A laxer reading would give a greener report that means less. The report lists the missing
conditions instead, and violations count either way.

## P22 and the balance of nodes

The first festival with 30 nodes failed P22: two neighbours through which the crowd had walked to
the plaza stayed apart for 16 s. A repeat showed the pair: 2,140 and 1,814 roots on two nodes, with a
mean of 1,800 per node. One of the nodes also had a small piece of the plaza, which was all that the
check asked for. Merging would have given one node twice the mean, which the documented rule forbids
and balancing would have undone 8 s later. The check was wrong, not the coordinator. It now computes
the documented weights from its own replay, and demands the merge whenever either direction keeps both
nodes within 43% of the mean. The remaining gap is real: a crowd's split that balance has come to rely
on is never merged.

## Excuses

Three runs paused the only gateway for 8 s. One failed P8. The others passed, because the clients had
a round trip of 1 ms, or because a follower was paused for 50 ms, 4.8 s into the stall, with
`exceeds_single_failure`. Each excuse was a flag on a whole client or a whole wait. All three now fail,
with 618 to 620 violations.

| Rule for a multiple failure | Flaw |
|---|---|
| Any overlap excuses the wait (the old one) | The run above passes, and so does a wait that never ends |
| Subtract the fault's window from the wait | The window lasts 5 s beyond the fault, so that run has 4.8 s left and passes |
| Subtract only the fault's duration | Recovery from a blackout gets less than 5 s if the input was sent just before it |
| Restart the 5 s after a fault in the wait's first second, and otherwise add its duration (chosen) | None found |

Two of my first rules were too strict, as the existing scenarios showed:

- In `district_faults`, an action on an id that never existed waited 9 s while shard 0 was down. Only
  the shard that allocates an id can say that it is unknown, so that is a dependency.
- In `slow_clients`, a reader of 2,000 bytes per second was 24 s behind, and four objects counted as
  missing. The recorded bytes omit the framing and the message that is still arriving; both now count.

The false P18 came from taking the end of a node's longest gap for its recovery, even if that gap was
52 ms long and 7 s into a partition without effect. Recovery is now the length of the silence.

## Checks that could not fail

| Check | Why | Now |
|---|---|---|
| Every game rule in the simulator's random runs | Its world has scripts, which turned all rules off | Built-in actions are judged unless a script names a hook |
| Refusals | Any unmet precondition, in any state since the send, excused any code. So did a stack, a typed item or a roleplay action. | Each precondition has its code |
| Effects on stacks | Only cash had to be conserved | Units by holder and item state. Predicting the exact stack would only copy the production code. |
| Locks, frozen and incapacitated actors | They permitted a refusal, but a success passed too | Preconditions |
| A rejected record | Any fault in the city excused it | Only one of its node or leader |
| An object outside the required view | It could stay in the view forever, even deleted | It must be updated or removed within 5 s |
| A login that is never answered | It only entered a metric | P8 |
| P11 in frames | Each object was compared with its own tick, so a rider could lag behind its vehicle | Linked objects of one frame must show the same step |

The first 96 seeds with the new rules had 4 failures, all `OUT_OF_RANGE` on several shards. In the two
that I traced the target had never existed: the leader's search guessed. Once the simulator had chat,
3 of 320 seeds delivered local chat to a player who had teleported 700 m or more away before it was sent.

## Bystanders of an overloaded group

`overload.toml` with 800 swimmers in a radius of 80 m and 8 nodes reported two clock rates, 0.922 and
0.955, under P9. Both objects had walked out of the slowed square. Each interval began at the object's
last step there, and its first step on the healthy node followed after 446 and 281 ms, less than one
slowed step. No later gap exceeded 70 ms. The checker was wrong: it marked an interval as overloaded by
the batches that end its steps, and not by the one that starts it. P19 had the opposite error. It looked
only at the batch before a gap, so the wait of up to 450 ms for the first step inside the square counted
as a stall. That run had no checkpoint at such a gap; a test constructs one.

Marking the whole interval would let one slowed step excuse 5 s at a rate of 0.1, which the old rule
did too for every other crossing. The minimum is now weighted by the time of the slowed steps.

## Review of the new checks

A model that wrote none of these checks read them against the previous release, and corrupted a
correct history for each suspicion. Each of these histories passed. Each is now a test, and fails.

| Corruption | Why it passed | Now |
|---|---|---|
| An NPC stops for one step, and its next 40 steps reach no client | The stop began a steering run, and all versions of a run share `is_public_change`. This came with the faster replay. | The step after a stop begins a run. |
| A gift also mints a quantity on a root, moves a unit between two stacks, or takes an item's quantity from 1 to 0 | Sums of units per holder had replaced the check of any quantity change. | Each object's change is compared too, except which stacks moved units join. |
| A gift of part of a stack also deletes a container; a split takes another count | Only the sums were compared. | Roots and the split's count are compared. |
| An object is stale for 14 s, and then its gateway pauses for 50 ms | Only the end of the wait had to be in a fault window. | Its deadline must be in one too. |
| A refusal for lack of cash waits 13 s while the target's former shard is down | Every refusal counted as a lookup. Characters have ids of shard 0, so its outage excused the whole city. | Only the codes of a lookup do. |
| `RESULT_UNAVAILABLE` after 19 s | No check knew its timeout. | It needs 20 s on the client's clock. |

The review also found that a merge had dropped the simulator's `summon` script. The accounting compared
0 successes with 0 effects, and passed.

Found by reading, and left:
- `check_safety` skips `OUT_OF_RANGE` and `UNKNOWN_TARGET` for a target in another shard, since it has
  no common clock. Only benchmarks, the audit and `tests/districts` detect a guessed refusal there.

## Second review

Another model reviewed the later changes, and closed the other gaps that the first had left.

| Corruption | Why it passed | Now |
|---|---|---|
| A login is answered after more than 5 s | Only a missing result was checked. | P8, also during setup. It depends on shard 0 and on the current tombstones, not on every former shard. |
| A delivered payment waits 13 s while the payer's shard is down | Any shard that either party had ever visited was an excuse. | The replay records the message's own stays. The sender counts only if it returns. |
| An object is stale from one 50 ms fault until another, 12 s later | The first review's fix tested two instants. | The windows must be contiguous. |
| A new partition refuses an action for a door that opened 25 steps before | With too few steps of its own, its knowledge could date from batch 0. The same held for its world clock and every past leader change. | It inherits the bound of the partitions that had its area. |

Five scenarios now have chat, as a phase of its own, so that the other actions keep their rates.
Their minimum of transactions rose by the expected messages, and `received_event_count` makes a run
without events invalid. Seven runs, three of them of `district_faults`, had no violation. The bots
use only local chat, so the time limit of channel events still has only unit tests. No test has a
message that waits for its recipient's loan during an outage.

## The bound on partial messages

A rate limit excuses the fragments that are in transit at the end of a wait. Their bytes were bounded per
second, so the unlimited traffic after `impairment_end_s` could add two fragments to two real ones. The
sum is now bounded too.
