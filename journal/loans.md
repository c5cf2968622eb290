# Loans: a distant transaction borrows state, not bodies

## Problem

A transaction locked an object by moving it to its own shard. Views are routed by position: a gateway
subscribes to a cell only at the shards within 256 m of it. So a fetched object dropped out of its
neighbours' feeds. Eleven special cases and nine timing constants compensated (`script-ownership.md`,
`merged-feeds.md`), and the audit on four shards still found objects that left views, coupled pairs a
step apart, queues that took 18 s to drain, and refusals without a cause.

The invariant to build: **after every record, each visible root is in a shard whose district is within
256 m of it, or in an outbox entry for such a shard.** Accounts and offline characters are in no view,
so they may still move anywhere.

## Options

All but the last were only reasoned about.

| Option | Why not |
|---|---|
| Run the handler where the far object is | The actor is then the far object. |
| Split each object for good into a body and a ledger | Every local action would touch two objects, and all of 0.2.0's data would need a migration. |
| Read without a lock, and validate at commit | Validation in two shards is two-phase commit, with an abort that needs a timeout. |
| Seal a proxy root, which lives in the borrower's store | Takeover, checkpoints, the feed, tombstones, dormancy and the census would each have to tell a proxy from its body, and both can be in one store when the body walks in. |
| Lock the state at home, and send a copy | No gateway change at all. But an item that the borrower takes exists twice until the return is consumed, and the two copies can meet in one store, where an import "can't be refused". |
| **Send the state as a message, and put it in the store only during a transaction** | Chosen. |

A message already is saved, delivered exactly once, redelivered after a takeover, forwarded after its
target, returned when its target is deleted, and ordered in a backup's cut. A loan needs exactly
these. It adds no record type, no outbox entry type, no epoch and no tombstone.

## Protocol

| Step | Where | Saved as | Effect |
|---|---|---|---|
| Lend | The lender's owner | `Operation.Lend` | Sets `borrower` in each root of the group. A message to the waiting root takes copies of the roots, and their contents. |
| Use | The owner of the waiting root | `Transaction.loans` | The transaction acts on the copies. The message keeps the outcome. Any number of the partition's transactions may use it. |
| Return | The same | `ConsumeMessage` with `is_refused` | The message turns round. |
| Restore | The lender's current owner | `ConsumeMessage` | The roots take the state, contents and deletions of the loan, and `borrower` is cleared. The same transaction repeats the borrower's teleports. |

Between lend and restore the log refuses every operation on a member but two: it may refuse a loan to
itself, and update its server section. An NPC saves its next waypoint there. The owner merges that
section at the restore, field by field: what the borrower has changed wins.

## Safety

1. **One writable copy.** From the lend to the restore the state at home is locked by the log, and the
   message is in exactly one shard's table or outbox. Only the owner of its target can use or return
   it, in a fenced batch. A returned message can't be used. So the writes to a group's state are in one
   order: home, the transactions that name the loan, home.
2. **Atomicity.** The using transaction is one part of one batch, which saves the local changes and the
   changed message together. That commit is the decision. The return can't be refused, and its target
   can't be deleted while it is lent, so the restore follows. There is no abort and no timeout.
3. **Isolation.** Whatever reads a lent group waits: actions, handlers, messages, logins, and the
   leader's range check, since the loan may hold a teleport. This is two-phase locking.
4. **Conservation.** Items are in the message and nowhere else. The balance of a lent root is a locked
   copy, and the one in the message counts.
5. **The invariant.** A visible group changes its shard or its position in three ways. An order moves it
   only to a shard within 192 m of every member. Movement beyond 224 m makes it leave in the same step,
   whatever pins it. A transaction that leaves it beyond 224 m, by a teleport, a creation, a restore or
   a login during a visit, ends its batch, and the batch seals it (`Batch.seals`).

No step reads a clock. Timers decide only when a loan goes back unused.

| Event during a loan | Outcome |
|---|---|
| Takeover or handoff of the lender, also across a border | `borrower` is part of the root. The return follows the tombstones. |
| Takeover of the borrower | The log delivers the message again, as of its last saved use. Unless a handler waits for it, it goes back. |
| The borrower is deleted | The log returns the message. |
| The body enters the borrower's shard or partition | The copy replaces it for the length of a transaction. |
| The lender logs in, logs out, acts or gets a message | That waits for the restore. Its moves don't. |
| A backup or a power loss | The lock and the message are state, and a consistent cut has the message once. |

## Liveness

Waiting actions and handlers are ordered by age, as before (wound-wait).

- A waiting root is not lent, and keeps its loans, unless an older request wants them.
- A request for a lent group goes on to its borrower, as a recall.
- A locked root pins nothing. So two roots that are lent to each other both come back.
- A loan is kept only for requests that are older than its arrival, so new ones can't keep it for ever.
- A request that makes no progress for 1 s keeps nothing, so a dead district blocks only those who need it.
- After a restore the lender's own actions run first, and then the oldest waiting order is served.

## Links between a borrowed root and another group

A script may teleport a far car to its player and couple the two. The bodies have different owners, and
a link needs one.

| Option (reasoned about) | Why not |
|---|---|
| Refuse it | Scripts would see the districts. |
| Send a message that couples them later, if it still can | `attach_object` followed by `detach_object` could answer `NOT_COUPLED`, and a teleport could leave a trailer behind. |
| Let the copy become the body | Two bodies with racing epochs. |
| **Save the link as pending in both roots** | Chosen. |

Both groups have the poses that the transaction saw, stand still and stay locked until they are in one
partition, where the link is made. It can't fail: the log has accepted that very geometry, so they are
within 160 m and one may move to the other. The cost is a stop of a step or two.

### A pending link that took 20 s

Seed 4118917 on d90c5eb, 1 of 137,000, did not drain. I suspected the stopped loans, but this loan was not
stopped. A summoned character was restored 195 m outside its shard: too near to be sealed at once (224 m),
and too far for its summoner to visit (192 m). It was the preferred anchor, so only its own departure could
lead to the link. Two scripts in different partitions waited for it, and moved it every 10 ms, 1,900 times,
although it was locked. Each adoption postponed the departure by 10 slots, until both got `UNAVAILABLE`.

Now only a link's request moves a group with a pending link, and no pin postpones its departure. That seed's
link takes 40 ms. `ContendedPendingLinkTest` has one test for each rule, which fails without that rule.

| Option (reasoned about) | Why not |
|---|---|
| Move the preferred anchor if the other group can't visit it | The other group may be a visitor too, and then neither can move. |
| Never postpone such a group, even after an adoption | A step could send it back between its grant and the link. |

## Stale poses

The first version put a group with a pending link back to its pose at the lend, which the long audit reported
as a jump (`sweeps-of-rules-3.md`). The cause is a write that is decided on a pose of the loan.

| Write | Jump that one shard can't give | Now |
|---|---|---|
| A link of a borrowed group that is not teleported: grapple, mount, attach, `couple` | Yes | Stopped loan |
| A script's teleport of a borrowed group, relative to its own position | Yes | Stopped loan. The data flow in Lua is unknown, so any read of a member's position counts. |
| A teleport that changes only the heading | Yes | The restore sets the heading, and keeps the position. |
| A teleport to a given position, with or without a link | No | Unchanged: one loan |
| A teleport of another group to a borrowed one | No: it arrives where that group was at the lend | Unchanged |
| A dismount | No: the owner starts the momentum from the current pose | Unchanged |

| Option (all but the last only reasoned about) | Why not |
|---|---|
| Link the groups wherever they are at the restore | A grapple could span more than its range, and the log could refuse the width. |
| Bring the groups together before the link | An operator or a script may be far from both. |
| Stop every lent group | A loan for a balance would stop a player. |
| Actions that link ask for a stopped loan at once | A grapple that is out of range would stop its target, and a script's links are unknown until it runs. |
| **Discard the transaction, and repeat it with a stopped loan** | Chosen. It costs a second loan, and stops only a group for which the transaction would have succeeded. If the borrower's shard fails during that loan, the group stands still until the shard returns. |

The flag is in the server section, so it survives a takeover and needs no log rule. The request keeps its
priority, and recalls a loan that is not stopped as a request of another partition would. So only older
requests keep that loan, and wound-wait holds. A request's set of stopped roots only grows.

The simulator had missed the defect for three reasons: the checker accepted the copy's pose at any restore; it
accepted every pose in a world with scripts; and `summon` always teleported the borrowed root. I corrected the first
and the third and expected failures, but about 980 seeds with the former behaviour passed. With the second
corrected too, 6 of 60 seeds with several shards fail, and 560 pass with the fix. A sweep of 1,200 such seeds had
26,801 loans, of which 1,743 were stopped.

## What the lender's client sees

Its items leave the shard, so the feed removes them. Withholding private state while a root is lent
would starve a root that is lent again at once, and would delay a result that was saved before the
lend. The gateway instead keeps the contents that it has, as it does for a sealed root. A lend is
always a batch of its own, so those contents are a saved state.

## No guessed answers

| Before | Now |
|---|---|
| After 250 ms a one-sided action succeeded without knowing its target. | It waits. |
| After 1 s the nearby districts were asked in turn, and "not found" became `OUT_OF_RANGE`. A target that crossed against the order of the search was missed. | Only the shard that has the target answers. |
| That shard compared the target with the actor's pose from the query, which a partition can delay by seconds. | It sends the target's pose. The node accepts the refusal only if the actor can't have been in range at any time of the wait. Otherwise it fetches or borrows the target, and the rule decides. |
| `find_nearby` omitted a district that had not answered in 250 ms. | It waits. |
| After 20 s, `LIMIT_EXCEEDED` | `UNAVAILABLE` |

The first guess had hidden that every far payment needs shard 0, where the characters' ids lead. A
request that has waited 250 ms now also probes every shard. That changes only who is asked.

## Wrong guesses and failures

The simulator's players now teleport to the corners of a 1,024 m city, and edit, summon and couple
distant objects. Thirty seeds make about 500 loans and 60 pending links.

| First version | Found by | Fix |
|---|---|---|
| The log applied a borrowed root's pose at the restore. | Reading: a dismount sets a pose only to save momentum, and the copy's move command is stale. | The owner repeats what differs from the lent copy. |
| The feed reported a teleported root with its sealed epoch. A late feed then replaced the destination's copy. | P7 in 9 of 160 seeds | The epoch before the seal |
| A lent root that crossed a border lost its retained inventory. | P13 in 3 of 667 seeds, and the first audit | An arrival keeps a lent root's contents. |
| A gateway could have linked members from two feeds, or from two seals. The invariant does not prevent that. | P11 in 7 of 400 seeds, then 4 of 2,400 | Such a group's updates wait, with no timer. For the client's own part, the other copy leaves the view. |
| An inspected trailer outside the subscribed cells got no movement, on one shard too. | 2 of those 7 seeds | A holder topic has all movement. |
| A teleport removed a rider's vehicle from its view until the new cells were subscribed. I took that for the behaviour of one shard, without testing it, and changed the assertion. | Review | The assertion is back. A session follows its whole group by holder topics. |
| A locked root's pin did not expire, so that it would not starve. It kept a root with a pending link in a shard that its partner could not visit: a deadlock. | 11 seeds that never drained | A locked root pins nothing. |
| `mount` linked the rider before moving it, so the end of a 160 m train was too wide. 0.2.0 did that too. | `borders.toml` on four shards: 260 refusals | It moves the rider first. |

Of the first 20 seeds with several shards, 10 catch the planted bug `loan_restores_old_balance`, and 13
`teleport_without_seal`.

## Runs on real processes

The machine was shared with builds, at a load of 25 to 100 on 32 cores, so no timing here is a benchmark.

| Run on four shards | Result |
|---|---|
| Short audit, seed 1 | Failed with the lost inventory above; passed after the fix |
| `borders.toml` with 8 nodes | Failed with the mounts above; passed after the fix. Its train of 200 m exceeds the width limit, so the last vehicle stays unattached. |
| Long audit, seed 11 | Failed: 69 of the operator's actions waited over 5 s, up to 8.2 s, and one chat reached a player outside its audience, since fixed. |
| The same, later | Failed: one action of the operator waited 5.03 s, across a restart of every process. |
| The same, with the disks in memory, at a load of 74 to 120 | Failed: five actions of two players waited 5.03 to 5.35 s, again across that restart. So slow syncs are not the only cause. |

The operator sends about five teleports a second, which run one after the other. Each normally took 7 to
25 ms, and a backlog of 35 drained in 0.5 s. Both failures were in periods in which the two commits
between a lend and its use took 100 to 700 ms, as did plain handoffs. Fetching the parties of queued
actions ahead would hide that, at the price of locking them for longer; it was not built.

## Starvation of a contended character

One of those two players changed its shard 12 times in 3.3 s, and ran no action meanwhile.
`ContendedCharacterTest` reproduces that: disk jobs take 40 to 80 ms, and an operator in each of four
districts keeps teleporting one character. There were two causes.

| Cause | Fix |
|---|---|
| A shard drops the inputs of a character that leaves. A slow gateway resent them after the next seal. | The leader drops orders to seal an imported character until it has relayed an input for it, for at most 1 s. The gateway sends a keep-alive on arrival, so an idle character waits only one round trip. |
| A resent action that needs a party was the youngest request again. Even the oldest deferred a seal by only two slots. | The first action after a move counts as 20 s older, and a waiting action defers a seal as it does a loan. `Input.return_count` marks such an action, so no schema changed. |

The table has 40 seeds per row on commit 4a211da, in simulated time. A run stops waiting after 5 s.

| The character's action | Seals until its result, mean / max | Longest wait | Runs without a result |
|---|---|---|---|
| Through a gateway with 60 to 80 ms of delay, before | 15.2 / 26 | Over 5 s | 14 |
| After | 1.5 / 2 | 518 ms | 0 |
| With a far party, before | 7.5 / 21 | 4,356 ms | 0 |
| After | 1.5 / 2 | 515 ms | 0 |

On three seeds, the second fix alone corrected the second case, and left the first unchanged. The first
fix was not measured alone, nor was the cost to the operators: each further move of the character waits
for a round trip through its gateway, or for 1 s if its client is disconnected. The long audit was not
repeated for this entry.

| Option (reasoned about) | Why not |
|---|---|
| The gateway sends each action's age | Exact, but a schema change, and no help for an action that never arrives. |
| Forward the dropped inputs between shards | They can overtake the import, and a new action still goes to the former shard. |
| The node waits for the gateway | It can't tell an import from a local handoff, after which no gateway resends. |

## A gateway switch during a loan

The long audit on four shards failed with seeds 8059 and 8316. A character was lent to a shard that lost
its majority, and its client switched gateways. The new gateway never had the lent contents, and
verified a session only with the whole private state. So the player had no frames and no movement for
6 to 10 s. `LentCharacterTest` reproduces the case.

A lent root keeps its controller sections, which suffice to verify the session proof and to select
events. A resumed session now starts with those. Its client keeps its private state until the first
`private_change`, and results wait with it, so no inventory is older than a delivered result. Such a
welcome has `last_action_sequence` 0: with the true value the client libraries would drop the actions up
to it, and ignore their later results. A login still waits for the restore.

| Option (reasoned about) | Why not |
|---|---|
| Forward moves, but send no frames | The player would move without a view. |
| Send an empty inventory with `is_incomplete` | The player would see its items vanish. |
| The lender keeps a copy of the contents for feeds | Changes the saved state, and puts each item in two shards. |

## Refusals in the simulator

`check_safety` skips `OUT_OF_RANGE` and `UNKNOWN_TARGET` about a target in another shard, because the
simulator steps wall clocks. With those steps and that exception removed, 2,000 seeds had no refusal
without a cause. The exception stays: a record has the time of its proposal, while a leader answers from
its applied state, which a fault can delay by seconds. A sound check needs each record's commit time.
