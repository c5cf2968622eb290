# View updates that were lost to late steps

## Problem

Release 0.6.0 missed its view completeness of 0.999 on machines with stolen CPU time: 0.987 and 0.951 in two festivals with 13 and 16% steal, and 0.9963 with
[10,000 players](ten-thousand-players.md). The first guess was that a busy gateway skips steps. But stopping only the gateways for 30 to 80 ms every 1.5 s gave 0.99998,
and stopping every server about every 700 ms gave 0.966. **Late steps of nodes and of the leader cause the misses.**

A traced build of 82638e3d joined each miss of the checker with the gateway's state. The load was the festival's plaza for 16 s, on 16 shared vCPUs.

| Cause | With stops; 0.966 | 3,000 players short of CPU; 0.831 |
|---|---|---|
| A client's 5 Hz or 2 Hz turn lacked a late step | 159,619 (76%) | 296,480 (7%) |
| A near step was overwritten without a round | 48,605 (23%) | 59,728 (1%) |
| A lagging gateway sent one round per 150 ms | 0 | 3,990,873 (92%) |
| Gateway switch; other | 0; 1,100 | 5,016; 399 |

The period of the mid tier equals the contract's limit of four steps, so it has no slack. Three rules lost the updates:

1. A late step repeated its slot's turn only for the objects that had not stepped in the newest slot. After a burst of two steps, that omitted exactly the late objects.
2. The budget for late rounds, 30% of a slot, also merged two *new* slots. It was exhausted in 72% of the misses with stops.
3. Once that budget or the [rule for outages](bugs/missing-updates.md#steps-of-a-late-partition) applied, the next step overwrote the unsent one in the mirror.

## Options

These are runs of prototypes under the same stops. Each remedy was added to the previous ones, so its gain is the difference to the row above.

| Variant | Completeness | Misses that it removes | Observer p99, ms | Plaza's downlink, kB/s |
|---|---|---|---|---|
| 0.6.0 | 0.966, 0.971 | | 175, 181 | 39.5, 40.0 |
| 1. A repeated turn has all rows | 0.985 | About half | 166 | 40.4 |
| 2. Each new slot has its own round | 0.9958, 0.9940 | Two thirds of the rest | 162, 178 | 40.6, 40.5 |
| **3. An overwritten step's near rows go to its partition's viewers** | **0.9993, 0.9996** | Nine tenths of the rest | 197, 163 | 41.6, 41.2 |
| Rejected: a complete round for each overwritten step, alone; with remedy 1 | 0.991; 0.990 | | 361; 384 | 61.7; 67.7 |

An [earlier attempt](complete-views.md) selected late rows by the slot of their base, and changed nothing on its load.

## Design

Remedy 1 deletes the third selection of rows, and remedy 2 is one condition. Remedy 3 is the *partition round*, which runs before the batch that would overwrite the step:

- It sends ordinary frames with a near set, so groups, postures and rising ticks follow the existing rules. It stores no step. A congested client gets no such frame.
- It ends no period of changes, so the sessions that it skips lose nothing, and the next frame repeats its rows.
- It skips a session whose latest near set followed the step. A burst of one node's adjacent partitions thus costs their common viewers one frame per step.
- A step over four slots old gets none, which bounds the work after a takeover. Neither does a late step on a saturated thread, nor any step of a lagging feed.

The prototype was a notice round. That would have marked steps as notices, omitted objects of the next slot while sending their postures, and selected a spectator by its character's position.
It also used the latest near radius, which may be smaller than the required one, and ignored the partition's shard.

**Coalescing is now per shard.** One lagging feed used to limit the whole thread to a round per 150 ms, once rounds took over 15 ms. Rounds now follow the timely shards, and omit the lagging shard's
sessions for 150 ms. Their next frame has all tiers, because the omitted rounds may have had their turns. Only rounds that omit nobody measure the duration; otherwise omitting would shorten the rounds and end itself.

## Results

`LateStepTest` has eight players at a border, rounds of 16 ms, and one feed whose steps are up to 110 ms late. It is deterministic.

| Variant | Most steps between two updates: near; mid | Other failures |
|---|---|---|
| The previous gateway | 2; over 4 | Postures and a group skip steps. With one lagging feed, the other shard's players skip steps. |
| Remedy 1, with or without 2 | 2; 4 | Postures and a group skip steps. |
| All, or 1 and 3 | 1; 4 | None. Only `RoundSchedulerTest.ExhaustedBudgetForLateRoundsMergesNoNewSlots` needs remedy 2. |

`scenarios/views/late_steps.toml` has the stops. It ran on 8 vCPUs of a machine that was also compiling, and **only the first run is valid**; the limit of the bots' lag is 2 ms.

| Variant | Seed | Load average of 32 vCPUs | Bots' lag p99, ms | Completeness | Missed: near; mid; far |
|---|---|---|---|---|---|
| **All remedies** | 1 | 29 | 0.6 | **0.99969** | 706; 1,278; 0 |
| 0.6.0 | 1 | 39 | 5.9 | 0.937 | 93,214; 324,795; 99 |
| 0.6.0 | 2, 3 | 52 to 60 | 6 to 10 | 0.595, 0.640 | |
| Remedy 1 | 2, 3 | The same | The same | 0.615, 0.636 | |
| Remedies 1 and 2 | 2, 3 | The same | The same | 0.597, 0.723 | |
| Remedies 1 and 3 | 2, 3 | The same | The same | 0.639, 0.538 | |
| All remedies | 2, 3 | The same | The same | 0.644, 0.687 | |

The overloaded runs can't separate the remedies. They show that none helps a gateway that lacks CPU time.

On an idle machine with 32 EPYC vCPUs, 0.6.0's servers (76cd3810) alternated with ecad794e under the same bots, with seeds 9301 to 9303. The bots' lag p99 was 0.6 ms.

| | Before | All remedies |
|---|---|---|
| Completeness | 0.9840, 0.9887, 0.9767 | **0.99962, 0.99938, 0.99985** |
| Observer p99 over all samples, ms | 219, 165, 163 | 161, 168, 171 |
| Servers' µs per player-second | 2,114, 2,150, 2,295 | 2,171, 2,148, 2,196 |
| Plaza's downlink, kB/s | 39.1, 38.8, 39.1 | 41.4, 39.9, 40.8 |

So the required 0.999 holds, for 4% more bytes, and **the goal of 0.9999 is missed**.

## What remains

The report now counts misses by tier and cause. Of the first valid run's 1,984, 1,871 involved two steps that were saved within half a slot, and 113 near steps were saved evenly.
They were not traced. These cases can still lose a step:

- Successive stops of a node, the leader and a gateway add up to over 150 ms, after which the feed counts as lagging. The longest stall was 234 ms.
- A handoff lets one partition's step overwrite another's unsent one, and the scheduler compares only the steps of one partition.
- A partition round has no tile updates, so a burst of five steps exceeds the mid tier's interval.

## The misses with 10,000 players

The guess that they have the same causes was wrong: [0.3 to 0.4% remained there](where-the-time-goes.md#what-stands-in-the-way), whatever the steal. The next guess, the NPCs' early step, was wrong too.

`CrowdedBorderTest` has a crowd of 60 on two partitions, which trades across their border, and syncs of 10 to 20 ms. With syncs of 5 to 15 ms it had 0.9960, all of it `mid:late_step`, as at full size.
A trace of the saved versions showed that **a catch-up batch also carried the partition's pending transactions.** Each party of those got a version in a fifth step within four slots, so its 5 Hz viewers
were a step short. Handoffs need a catch-up only if commits are slow, which is why the festival didn't show it. The partition now saves its transactions first, as `BATCH_ACTIONS`, for one more record.

| Sync, ms | 2 to 8 | 5 to 15 | 10 to 20 | 15 to 25 | 2 to 35 |
|---|---|---|---|---|---|
| Completeness with that change | 1 | 1 | 1 | 0.9996 | 0.9990 |

The remainder needs a handoff of about 35 ms or more. The object then has no version in one of the checker's rounds, which counts the source's step for it, and later counts its catch-up step too.
In the 20 traced misses of that kind, the checker so counted one slot twice. It was not changed.

With 10,000 players on separate machines (474e1142), `mid:late_step` then fell from 650,000 to 21,000. The completeness was 0.9988: 55% of the remaining misses had coalesced, and 37% were at gateway switches.
The next run (9b91e50e) also had the placement controller, and reached **0.9998** on one shard and 0.9981 on four.
