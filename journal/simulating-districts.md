# Simulating several shards

## Problem

Districts had tests of their parts, and a few runs of real processes. No test had gateways, clients,
several shards, overlapping faults and the checker together, under a seed.

## The runs

The seed modulo 3 selects 1, 2 or 4 shards. A group changes its shard only 16 m past the border, so
the 24 m crowd of the one-shard runs would cross only for actions. Half of the runs with districts
use 44 m, a quarter of the teleports go anywhere, and a third of the cities are 1,024 m wide, which
exceeds the margin. Four runs with 4 shards saved 374 seals and 151 imports of messages.

The checker does not model stacks or scripts. The workload therefore keeps stacks in characters, so
that their total is constant, and each script action counts itself and its effect in saved fields.

## Sweeps

| Code | Seeds | Failures |
|---|---|---|
| Before any fix | 1,000 to 3,999 | 15: 7 inventory, 3 tick order, 4 key, 1 checker |
| After fixes 1 to 7 and `is_claiming_key` | 1,000 to 6,999 | 3: 1 inventory, 2 key |
| The same, on a newer main | 10,000 to 27,999 | 9: 3 inventory, 4 key, 2 timer |
| After fix 8 and the three unnumbered ones | 4,860 from 30,000 | 1: inventory |
| After fix 9 | 4,920 from 50,000 | 0 |

No run lost or duplicated an object, money or a message. The seal, import and release protocol held;
the failures were in what surrounds it. A seed is valid only for the code that it ran on.

| | Seed | Cause | Fix |
|---|---|---|---|
| 1 | 1028 | After a logout, the login at another gateway showed tick 116 after 117. With one shard the saved login implies a current feed; with several, only for the character's shard. | A session waits until each feed has answered a probe sent after its start. A stalled shard's objects are withheld. |
| 2 | 1085 | After a switch, a copy without a source showed tick 76 after 81, although every position was reached. | Such a copy enters a view only if it lost its source after that probe. |
| 3 | 1103, 1429, 1766 | A switch withheld the own character from the view, but sent its inventory. The client paired it with an old tick. | The own character is never withheld. |
| 4 | 1001 | A delayed repetition of a claim reached shard 0 after the notice of the deletion. | The notice leaves a tombstone. |
| 5 | 1472, 2285 | The object arrived in shard 0 between its claim and the answer, so it never carried its key. | Shard 0 completes the claim with a second `ClaimKey`. |
| 6 | 3370 | The node had its answer, but the local `ClaimKey` was never saved. | The answer waits for that record. |
| 7 | 3181 | The checker expected two deletion notices in the order of deletion. The rule is the order of first touch. | The checker was wrong; it now compares the rule's order as exactly. |
| 8 | 11439 | A timer of 0.3 s, set during a stall, was postponed by the whole stall. At a clock rate of 11% those 3 s took 27 s. | Only time that is skipped after a timer's arrival postpones it. |
| 9 | 31714 | A lagging feed gave an item to a holder whose later stay another feed had reported. The gateway ignored that, so the giver's inventory kept the item. | The item is removed. |

Of the second and third sweep only 11439 was traced: main had moved, and the seeds of the second no
longer reproduced. Their kinds of failure are absent from the last sweep, which at one inventory
failure in 6,000 seeds is weak evidence. Seeds 2027, 2170, 2789, 3185 and 3520 of the first were
attributed by their symptom.

Three more were found by reading or by the audit, and fixed:

- An object that is deleted before it carries its key. `Delete.is_claiming_key` now causes the notice.
  A notice for every deleted root would have put a record and a tombstone per deletion on shard 0.
- A node answered a claim from its cache of key owners, which skipped fix 6.
- A snapshot showed a sold item in the shop while the retained seller had its old balance.

The first sweeps missed a checkpoint of shard 0 that could not be loaded: it needs a round trip, a
logout of 2 s, a checkpoint and a restart, in that order. The simulator now loads a checkpoint at
every 64th index, which leaves two of those four conditions.

## Five failures in a sweep of 115,000 seeds

The sweep ran on commit 4a211da. The checker was right in all five. With the two fixes on that commit,
each run is identical until the step of its defect, and passes.

**A reply refused another character's action** (447633, 462219, 512718). The first guess was the removal
of tombstones, but all three runs have one shard. A node matched a `TargetReply` by the request's actor
and sequence number. For an action with two other parties, that actor is the local party with the
preferred anchor, while the sequence number is the acting character's. In each run one character
attached an invalid target to another, whose own waiting action had the same sequence number and got
the `STATUS_MISSING`.

| Option | Verdict |
|---|---|
| Add the target to the reply | Two actions can have the same target, and differ in reach |
| Number the requests, as scripts do | A counter and a second key per wait, for what the request already contains |
| Address the reply to the waiting root, `TargetRequest.borrower` (chosen) | A character and its sequence number identify one action, and the node's linear search becomes a lookup |

Scripts number their requests from 2^63 and pending links use 0, so neither matches an action.

**A gateway sent an outdated inventory of a lent character** (403022, 459110). A lent root's items are
in no feed, so the gateway keeps those that it has. It treated them as current if the balance, the
controller state and the last action sequence were unchanged. But an item can arrive or leave without
changing any of the three. In both runs a feed reset skipped that change and the lend: one
inventory lacked an item, and the other had an extra one. An arrival from another shard can skip
batches too, even a restore and a second lend; that was found by reading.

| Option | Verdict |
|---|---|
| Save a hash of the contents in the lent root | Exact, but changes the schema and the log's rules |
| After a reset or an arrival, keep the private state only at an unchanged tick (chosen) | Otherwise private updates, events and a new session's first frame wait for the restore |

## Actions that waited for a shard that was down

A character's actions run in order. A remote payment waited for the kind of its target, so a door
toggle behind it waited for the whole outage.

| Option | Verdict |
|---|---|
| Run later actions first | Results and deduplication rely on the order |
| Never ask, and let the message return | Loses the immediate refusal of a wrong target |
| Ask, and go ahead after 250 ms (chosen) | The receiver must now check its own kind |

A two-sided action can't go ahead. A probe's silence does not tell absence from a takeover, so after
1 s one query visits the nearby districts in turn, and the last one answers that the target is out of
range. That answer is wrong if the target has been in a far shard for all of that second, which takes
a script and a fault; the action then has no effect.

## Planted bugs

Of 40 seeds with 2 shards, the checker failed 32 with `forgotten_tombstone`, 17 with
`outbox_dropped_before_import`, 12 with `unseal_on_timeout` and 1 with `release_ignores_epoch`.
The last one is rarely visible, since the dropped entry is usually on its way already: after a change
of main, a search of 80 s did not find it. The checker now gets the state after every release of a
group, and the search took 7 s. The other three take under 1 s.
