# Checking a rehearsal where its evidence lies

## Problem

A rehearsal of 30,000 players never got a verdict. Its coordinator sent a 269 MB archive to 138 machines, which took 100 s. Two
minutes after the load it had received 15 GB and still lacked 10 of 75 histories. At 10,000 players the check alone took about
4 minutes, and a synthetic check of that size needed 13.5 GiB. Machines have at most 8 cores and 32 GiB.

Each history had its own copy of the initial world and of the final read: 45 MB for 600,000 objects, of which the clients of a small
share were a few. The bulk of the rest is movement rows in the timeline, and view logs.

## Options

All but the chosen one were only reasoned about.

| Option | Objection |
|---|---|
| One process, with lazy uniform motion | It would no longer apply each row, and view logs still meet on one machine. |
| Replay each shard alone, and join digests of seals, imports and messages | Loans, keys, tombstones, observations and doors read another shard's state. Each would need a second check in the join. |
| Divide the objects among the parts, and let each read every log | It also divides one large shard. But every check of a handoff or a takeover must then skip objects, not records. |
| Each load machine replays the log for the objects that it sees | Each decodes all rows: 32M per second of the run. |
| Check every input on its load machine | Clock rates need the moves beside the timeline, and observers need other shares' inputs: 75 × 75 transfers. |
| **Each shard replays all records of the city, with movement only for its own** | Every part holds all objects, so its memory grows with the city: 1 to 2 kB per object. |

The chosen replay is the existing one. It reports only the violations of its own shard, and takes an imported object's movement from the
import. One process is the case in which every shard is its own. All parts number batches and objects equally, and compare a hash of
that, so a timeline can be completed by merging runs.

The inputs of a client go to the shard in whose district it starts the load. Players' characters are all allocated by shard 0, so
"the allocating shard" would have put every client on one machine. Only the view logs stay on the load machine.

A share's required views come from the replay's trajectory of each observer. Using the positions that the client received would have
saved one exchange, but a stalled client would then decide what it should have seen.

## Where each check runs

"Home" is the part of the object's allocating shard, or for a character that of its client. "Source" is the part of the shard that
sealed the group or sent the message.

| Check | Code | Part | What it knows less than one process |
|---|---|---|---|
| Replicas agree; a majority has each entry | `saved_log` | Own shard | |
| Fences, epochs, grants, handoffs, takeovers, sessions, keys, recoveries, world fields, margins | `replay/` | The record's shard | |
| Rows: cells, speed, ticks, groups, levels | `row_checker`, `movement_checker`, `level_checker` | The record's shard | On a level, the allowance for late reports restarts at an import. A body that is in transit when the log ends is not tested for hovering. |
| Checkpoints, final read | `checkpoint_checker` | Own shard | |
| Rules, effects and sequence of each action; items and cash | `action_checker`, `transaction_applier`, `object_editor` | The record's shard, with all shards' items and balances | A movable target in another shard excuses nothing during the replay: a success has it out of range, and a refusal in range and unobstructed. |
| Hits | `attack_checker`, `shot_geometry` | The record's shard | A target that was imported within the rewind time may have had the highest speed. |
| An import has a seal, and applies once; a release follows its import | `district_checker` | The record's shard, from the outlines | |
| An imported group, loan or message equals the outbox's | `district_checker` | Source | |
| A fault explains each rejected record | `audit_rejections` | The record's shard | |
| Own states, results, private state, drain, tick order, login epochs, origin of saved inputs | `client_checks` | Home | |
| Latencies, stalls, logins, connections, causes of refusals, lags, results during an outage | `input_audit`, `refusal_check`, `load_samples`, `check_outages` | Home | |
| Events | `event_check` | Home, with all clients' actions | |
| Gaps, tick and clock rates, steering, handoff and group samples | `motion_audit`, `world_samples` | Home | |
| Splits and merges | `partition_audit` | Own shard, with the foreign objects that are in its district | |
| Recovery from a node's fault | `measure_recovery` | The node's shard | The 6,000 objects of P18's coverage must be in one shard. |
| Order of an item's transfers, races, transits, live owners, false takeovers, throughput | `check_shared_outcomes`, `fault_audit`, `world_samples` | Shard 0 | |
| States in view logs, frames, required views, observer latency | `check_view_log`, `view_audit` | The client's share | It has only the public details of the objects that were or should have been in view. |
| P20, completeness, criteria, the bots' lag | `criteria`, `lag_rule` | Shard 0, from merged summaries | |

As before, a final read that times out is not compared. Percentiles now come from histograms, in one process too, and are at most 0.025% too high.

## Agreement

| Evidence | Compared with | Result |
|---|---|---|
| 1,000 players, 4 shards, 3 shares, 30 s, overloaded; recorded by 0.6.0 | 0.6.0's checker | Equal promises, violation counts and coverage. Of 153 figures, 138 are equal and 15 percentiles differ by under 0.015%. |
| 300 players, 590,000 objects, 4 shards, 15 s | The same | Equal promises. Only percentiles differ, and the stage times, which no longer include the logins. |
| 10,000 players on separate machines, 1 shard, 25 shares, 40 s | The same | Equal promises. Of 152 figures, the percentiles differ by under 0.015%, and the stage times as above. |
| `district_smoke`, `script_smoke` and `level_combat_districts`, with a killed node and gateway | One process | Equal promises and figures |
| Every unit test of a timed check, with its planted violation | One process | Equal counts and figures |
| 144 random simulator runs with 2 or 4 shards | One process | Equal counts and figures |

The first sweep of the simulator found one false alarm in 6 of 186 runs. An object left a shard and returned while its old partition had
not stepped, so its next row extended a run across the other shard's steps. An import now closes the run. The seeded corruptions also
crashed the replay, in one process too, with an item whose holder was absent.

## Cost

In the first three runs all machines were processes on 4 to 7 shared cores of one busy VM. Each figure is one run, and the largest part is listed.

| Run | Part | CPU, s | Peak, MiB | Sent; received, MB |
|---|---|---|---|---|
| 1,000 players, 60,000 objects, 4 shards, 30 s | Shard | 3 | 396 | 7.0; 14.9 |
| | Share of 333 | 2 | 306 | 9.5; 3.1 |
| 300 players, 590,000 objects, 4 shards, 15 s | Shard | 12 | 1,946 | 1.6; 5.9 |
| | 0.6.0, all in one process | 49 | 3,040 | 427 gathered |
| 600 players, 1,770,000 objects, 6 shards, 60 s | Shard | 79 | 4,467 | 7.6; 20.5 |
| | Share of 200 | 3 | 963 | 23.0; 1.2 |
| 10,000 players on separate machines, 1 shard, 40 s after 35 s of logins | Shard | 336 | 9,301 | 483; 646 |
| | Shares of 400, the first and the fourth | 11, 26 | 1,334, 1,136 | 32; 19 and 26; 20 |

In the first run the parts sent each other about 45 kB per player, against 123 kB of histories. The dumps add two thirds of their
size, which was 77 MB each in the third run.

The third run had the world of 30,000 players with a fiftieth of them, and its starved servers saved 24M of 32M changes per second. From the
script's start, the servers ran after 8 s, the bots were ready after 20 s, and the verdict came after 185 s, of which the check had 94 s
on 7 cores for all parts. The archive had 31 kB.

The run of 10,000 took 261 s from the start to the verdict, with `--gather`. The check had 167 s of them: about 35 for the dumps, 83 for the
replay and 32 for the shard's audits. Per player, the shard's part moved 113 kB, and the clients added 0.6 MB to its memory.

**The goal of 8 minutes for 30,000 players is an estimate.** A part of six shards has at most three quarters of that run's players and half
of its movement, plus the third run's cost of the outlines. That suggests 5 to 6 minutes with 90 s of logins, and 10 GiB. No such run was checked.

## The bots' lag

The limit of 2 ms voided every run on shared machines. A lagging run now counts if the load was really sent.

- A pacer withholds inputs while the servers are over 500 ms late. Recording those as an infinite lag would have made every outage an
  invalid run, so only the two new fractions count them.
- An action without a possible target counts as unsent, as the rule says. With 1,000 players on 3 shares that was 431 of 605,000 inputs,
  and 267 once the shares exchanged positions: 0.04%, of the 0.1% that is allowed.
- No shared machine runs 10,000 bots without lag, so `ReferenceCountTest` derives the reference counts in the simulator. That took
  20 minutes for `one_shard_10x`. The classes replace each other when one is impossible, so their counts depend on the servers
  too. Against a simulated 40 s, three overloaded runs on separate machines had 61 to 81% of the door toggles, 84 to 89% of the releases
  and at least 134% of the purchases, so they would fail that condition. The simulator also had 435 teleports, against 38 to 110; the
  cause was not examined.

## Partners on other machines

| Option | Objection |
|---|---|
| The sampled bots publish the players that they see | Outside a crowd most players have no sampled neighbour, and the choices would depend on the sample. |
| Light bots decode players | That is most of a plaza's rows. |
| **Each share sends 24 bytes per player to every other, ten times per second** | 125 shares add 1,240 datagrams per second to a machine's 8,000 frames. |
