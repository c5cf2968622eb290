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
transaction had seen it, so that the pending link can't exceed the width limit. `docs/districts.md` said
so, but on one shard the same coupling moves nobody, and the audit's P3 forbids a jump. The audit was left
as it is. The fix is the last of these options, but only for a transaction that depends on the pose
(`loans.md`, "Stale poses"):

| Option | Doubt |
|---|---|
| Move a group back only if the link would otherwise be too wide | The lender does not know the other group's extent |
| For an action with a range, use the loan only to decide the range, and then bring the groups together | One more crossing; scripts that link would still jump |
| Stop a lent group | It would stand still in its neighbours' views, which loans exist to avoid |
