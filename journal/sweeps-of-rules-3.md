# Sweeps of rules version 3

Loans, chunked grants, key claims, trails and the line of sight were written side by side, and the
checker became stricter at the same time. A few thousand seeds did not show the defects below. Each
sweep ran on idle VMs of 8 vCPUs. Two thirds of the seeds have 2 or 4 shards. The audits in the table have
four shards, and the short ones ran side by side, up to four in a row on each machine.

| Commit | Simulator seeds | Short audits | Long audits | Found |
|---|---|---|---|---|
| ec95fb9 | 43 of about 64,000 fail | 19 of 21 | 2 of 3 | A deadlock of pending links; an event gap aged by the whole world time; a refusal saved after an NPC's step; a door in transit that stopped blocking; three errors of the checker. Two audits did not start, because the launcher chose ephemeral ports. |
| 4a211da | 8 of 114,975 fail | 36 of 36 | | A `TargetReply` matched to another action; an outdated inventory of a lent root; game timers after the clock went back; a trail fetched at one crossing per frame |
| 8db710f | 151,200 pass | 51 of 52 | 2 of 3 | A gap in the history after disks were replaced in turn; an unsound corruption in the audit's self-test |
| 23c9bf6 | | 52 of 52 | 2 of 3 | A channel event judged by the time of its transaction |
| 71b5a85 | 2 of 151,200 new seeds fail | 52 of 52 | 5 of 5 | An `Attach` answered in a later term; area chat judged by two stopped clocks. On one shard, the audit ignored time dilation for game timers. |
| 45f0387 | The same 151,200 pass | 52 of 52 | 2 of 3 | The jump below |

At 45f0387 `borders.toml` with four shards and 8 nodes passed on three new seeds, and the long audit passed
on one shard with both worlds.

A wrong guess: after 151,200 clean seeds I expected no further finding, and the next 151,200 had two. The
long audit found three defects of the product in 16 completed runs, none of which the simulator found. It
has the history service, and its rules were written from the documents.

## A coupled borrowed character jumped back

Seed 8050 reported `message displaces 19`. That character was lent, kept walking, and was linked with a
character of the borrower's partition. `repeat_motion` in `src/game/loans.cpp` then put it back where the
transaction had seen it, so that the pending link can't exceed the width limit. `docs/internals/districts.md` said
so, but on one shard the same coupling moves nobody, and the audit's P3 forbids a jump. The audit was left
as it is. The fix is the last of these options, but only for a transaction that depends on the pose
(`loans.md`, "Stale poses"):

| Option | Doubt |
|---|---|
| Move a group back only if the link would otherwise be too wide | The lender does not know the other group's extent |
| For an action with a range, use the loan only to decide the range, and then bring the groups together | One more crossing; scripts that link would still jump |
| Stop a lent group | It would stand still in its neighbours' views, which loans exist to avoid |

## After the redesign of rows, feed and views

The audits now have slow faults too. Unless stated, they have four shards.

| Commit | Simulator seeds | Short audits | Long audits | Found |
|---|---|---|---|---|
| 41620d9 | | | 10 of 14 | Twice a frame for a replaced login after a crossing; a lent character without frames after a gateway switch; a wait for doors that the audit did not know |
| 4b0bbb8 | 23 of 10,800 fail | 4 of 4 | 2 of 2 | A leader's crash when it named a slow node whose session had closed |
| a1581e9 | 1 of 14,400 fails | | 3 of 3 | A repeated tick |
| 96a5762 | 45,000 pass | | | |
| 096d307 | | | 3 of 4 | The lent character again |
| d90c5eb | 9 of about 150,000 fail | 52 of 52 | 7 of 10; 1 of 2 on one shard | A group at two ticks during a feed's replay; a livelock of a pending link; the lent character, twice; a leader without nodes that kept leading; a separating member that left a view |
| 7850615 | 151,200 new seeds pass | 52 of 52 | 14 of 14; 3 of 3 on one shard | Nothing. Eleven of the long runs repeat seeds of d90c5eb, the failed ones among them. |

A wrong guess: I took the first case of the lent character for a holder that was routed to a stopped shard.
That defect existed and was fixed, but the symptom came back three times. In each record the position changed
just as the shard returned, which fits a teleport inside a loan.

**Still open.** The separating member is a deliberate case of `ViewSelector::withhold_divided_group`: a
client's own part of a group never waits, so the other copy leaves the view. Its seed passed at 7850615 by timing,
not by a fix. `borders.toml` on four shards with 8 nodes passed seeds 1 to 3 at d90c5eb, and 4 and 5 at 7850615.
With seed 6, two objects 240 m away left one client's view at 15 s, before any fault. That may be the
[defect at a gateway switch](bugs/missing-updates.md); it was not traced.

An NPC that stood for 56 s in one audit was outside its wander circle, with a wall before every waypoint. It
now takes a detour.
