# The checks of release 0.6.0

[The last client record](final-record-0.6.0.md) and [the festival](festival-after-0.5.0.md#release-060) have their own entries.

## The simulator

`RandomFaultsTest` ran new seeds from 8000001, a third each on 1, 2 and 4 shards. The goal was 20,000, but a seed took 2 to 4 s on the shared CPUs.

| Commit | Seeds | Failures |
|---|---|---|
| ee7b0b4e | 2,800 | 4: [an uncoupled member moved](bugs/uncoupling-on-free-ground-moves-member.md) |
| e399bda8 | 500 | None |
| e236af6b | 1,800 | 1: [an NPC stepped twice](bugs/rising-npc-steps-twice.md) |
| 6e488811 | 600 | None |

Two more seeds failed only with changes that never reached main in that form. Neither was traced, and both pass with the later timing.

- Seed 830228 of `RandomFaultsAtLongRoundTripsViolateNoViewPromise`: a private state was over 500 ms late for a character that passed four shards in 0.4 s.
- Seed 19 of `ViolateNoPromiseWithRacingUsers`, on two shards: a view lacked an object, without the incomplete flag.

## The long audits

`tests/audit/run.sh --long --seed 61` passed at 6e488811, with a longest wait of 4.0 s. Its log had four batches with `VERDICT_STALE_TICK`. That commit
lacks the fix of [the NPC that stepped twice](bugs/rising-npc-steps-twice.md#the-long-audit), which explains them.

`tests/audit/run.sh --long --shard-count 4 --seed 62` ended without a verdict at 6e488811, at a load average of about 50. After its eighth fault, the backlog of
actions did not clear within 60 s. The log shows no hang: each of the 40 players completed 44 to 125 actions in that minute, but single script actions waited up to 31 s.
The short audit of four shards had ended alike at df7cdcbc, at a load average of 150.

With only two kills of a node and a pause of a majority, that seed passed on less busy CPUs, at 6e488811 and at ee7b0b4e. The longest waits were 2.9 s and 2.0 s.
So the cause may be [the overload that is not shed](bugs/overload-with-distant-objects.md), which was not confirmed.

## Programs of 0.5.0

The tutorial's test of 0.5.0, its three tests of the example city and the example's 14 script tests pass unchanged against 6e488811, with the TypeScript library of 0.5.0.
The C and C++ libraries of 0.5.0, and an upgrade with TLS, were not run.
