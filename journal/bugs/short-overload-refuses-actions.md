# A short overload refused actions instead of slowing the clock

- **Found by** a model review of the tests, and reproduced by an independent model tester of limits.
- **Symptom.** Of a burst of actions that took the node 4 s, those that had waited 2.5 s ended as `rate_limited`.
- **Cause.** The refusal depended only on the age of the action and of the backlog.
- **Fix.** [The clock slows first, and only an actor above its fair share is refused](../action-overload.md).
- **Tests.** `fixed/nodes/short_overload_refuses_actions.js`; in `simulator/capacity`, `BurstOfActionsSlowsTheClockAndIsServedWhole` and
  `PlayerWithinItsFairShareIsNotRefused`. `OverloadedNodeRefusesTheExcessActions` now requires the floor for each refusal, and the
  unprivileged flood of `runaway_script_test.js` accepts none.
- **Cost.** A burst waits until it is served, however long that takes.

## Regressions: many players with low rates

- **Found by** an independent model tester of the fix.
- **Symptoms.** 300 players sent one slow action every 2 s. Almost none was refused, and the waits reached 15 s. In a burst of 400
  players, only a bystander with empty actions was refused.
- **Causes.** An excess showed only as two actions within half of the wait, whatever they cost. An action was examined only in its
  actor's turn, and a round lasted seconds.
- **Fix.** Every waiting action is examined each 100 ms. If the actor's counts are too low to decide, the growth of the whole backlog does.
  An actor whose actions need less than an equal share of the time skips the queue. Their cost is that of its latest action of the type,
  or else that of anybody's.
- **Failed attempts.** With a cost for each actor only, a bystander without a turn had none, and its own arrivals counted as growth. Shedding
  that ended with the growth would serve the last 2.5 s of an overload as a burst; the script's last period had a wait of 4.5 s.
- **Tests.** `CapacityTest.OverloadByPlayersWithLowRatesIsShed` and `PlayerWithoutATurnIsNotRefusedDuringABurst`; in `fixed/nodes/`,
  `overload_of_many_players_is_not_shed.js` and `light_player_is_refused_in_burst_of_others.js`.
- **Cost.** While a backlog grows, a player's only action may be refused if it costs more than an equal share of 1.25 s. Nothing tells that
  player from the thousand others that each send one.
