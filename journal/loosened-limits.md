# Limits and checks that had been loosened

An independent model reviewer listed the limits that were raised after failing runs, or without a reason. A model that
wrote none of them judged each.

| Change | Verdict | Reason |
|---|---|---|
| `scripted_trade_count` from 3,000 to 2,000 (4fb0771) | Restored | The run with 2,669 was on an overloaded machine, and rightly invalid. Two new runs had 4,397 and 4,570. |
| Decode lag from 50 to 100 ms in five scenarios (d09b688) | Restored | Their valid runs had 4 to 12 ms (`starting-figures.md`). A lag distorts results: `rolling_upgrade` violated P23 with 192 ms, and passed with 24. `four_cores` and `one_shard_10x` always had 100 ms. |
| The plazas' `steering_step_fraction` from validity to advisory (the same commit) | Restored | No reason was given, and `harder-loads.md` reports 0.69 against the minimum of 0.3. |
| The narrow link's 5 s mean from 17,000 to 20,000 B/s (97717f7) | The old limit was wrong | It validates the harness's limit of 16,000 B/s, and no server. A message counts when it is complete, so a period can gain a fragment on each of two connections: 19,277 B/s. Four of five new runs exceeded 17,000, by up to 810. |
| 16 KiB more in a slow reader's excuse (9cf3978, 4dfe239) | The old limit was wrong | The same two fragments. The excuse counts only bytes that the client received, and that the rate limit can't have delivered after the wait. A gateway that sends nothing gains nothing. The second commit only tightened it. |
| Three map changes when every node loses packets (c3fcb32) | The old limit was wrong | Independent losses can hit one node first, and until they reach the others that equals one lossy node, which must be evacuated. `docs/operations/slow-machines.md` says so. With that fault, 5 of 60 cases on 30 seeds changed the map, at most 3 times. The new limit would also pass an evacuation in every run, so `EqualLossMovesNothingWithMostSeeds` now forbids that. It counts 1 of 9 seeds, and fails with a detector that is made too sensitive. |
| "Healthy" despite reports of slow machines (df5eb3c) | The old check was wrong | Beside other tests such a report can be true, and the leader can move. `HealthyCityTest.NoMachineIsEverReportedAsSlow` now forbids false reports, in the simulator. |

## Another shard's door

The checker accepted either outcome if such a door was closed or ever had been, since a node once kept stale copies for ever.
Copies are now [at most 0.5 s old](bugs/stale-border-door.md). A bound of 0.5 s on timestamps would be unsound: a record is
stamped before its save, and a node's long steps don't count. So the checker goes back 20 steps of the actor's partition, then
0.5 s, then 20 steps of the door's partition. `NeighbourDoorTest` covers it. Runs on several machines keep the old rule,
because a clock error can order a change after the action that saw it.

## P23 in the smoke tests

The smoke tests now fail on an object that leaves a view, is missing or is stale, on a refusal without a cause and on a lost
event. They omit only the completeness: the run has about 7 steady seconds, so one step that a stall of the machine
coalesces can exceed 0.1%. Sanitized builds still omit P23.

## A crowd's split that is never merged

The coordinator refuses a merge that would take a node beyond 45% of the mean weight, and the checker accepts that
([checker-definitions.md](checker-definitions.md)). I removed the rule, and ran the coordinator's test fixture with 18,500
NPCs. 400 players gathered in a plaza and then spread over a square of 400, 800 or 1,600 m, on 8, 12, 16, 24 and 30 nodes.

| In 15 cases, from 2 to 4 minutes after the dispersal | With the rule | Without it |
|---|---|---|
| Partitions beyond one per node, at the start of that period | 0 to 4 | 0 to 3 |
| Cases whose map keeps changing | 0 | 7, with 13 to 21 changes |
| Roots of the heaviest node over the mean, at most | 1.38 | 1.98 |

Balancing undoes each forced merge. That is the repeated reversal which P22 forbids, so the rule and the checker's
acceptance are right. When the players spread over the whole city, all five deployments returned to one partition per node.
