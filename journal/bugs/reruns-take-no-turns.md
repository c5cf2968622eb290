# Handlers that wait once escaped the turns and the shedding

- **Found by** an independent model tester that records clients' requests, in four scripts.

| Symptom | Cause | Fix |
|---|---|---|
| 600 players sent an action of 15 ms with a query. A bystander's empty action waited 19.8 s. | The cheap first runs started every job, and reruns preceded all turns. | Each run needs a turn, may skip the queue like a first run, and may be refused. |
| At three times a node's capacity, no such action was refused, and the waits reached 36 s. | An actor with a waiting job was not deferred, so the backlog seemed to end. | The same. A backlog also outlasts a wait of up to 250 ms that follows a turn, since all of its actors may wait at once. |
| A privileged player's empty action and a `kick` waited 15 to 18 s for a burst. | Privileged actions were excepted from the whole decision, instead of its refusal. | They skip the queue like others. |
| 8,331 of a burst's 9,000 actions were refused. | The backlog's growth decayed exponentially, and 1% of a large burst outweighed the completions. | The growth is that of the last 1.25 s. |

- **A second cause of the first.** With turns alone, the bystander still waited 8 and 11 s. In the last third of a burst, each of its actions needs less than an equal
  share of its wait. All of them skipped the queue, ahead of the bystander. The cheapest action is now examined first.
- **Failed attempt.** Only actions of at most half the mean cost could skip. One run still waited 5.5 s. The guess was that skipped runs never correct a mean that a
  preemption has raised.
- **Tests.** `ActionBurstTest`, whose six cases failed before. On the real programs at a load of 2.5 per CPU, the bystander waited 3.0 to 5.9 s in four runs. In the two that
  were traced, it waited at most 1.35 s in the node, and a control without the query had 3.2 s in the client.
- **Cost.** During a backlog, a rerun waits behind the other reruns. A job's 20 s include that wait, as before. A burst that takes over 1.25 s to arrive still counts as a
  growing backlog.

## Regression: costly first runs were wasted

- **Found by** an independent model tester of the fix.
- **Symptom.** 300 players sent one action that computes and then queries, and 298 were refused. In a sustained overload of such actions, the simulated node finished 19 of the 150 that it could.
- **Cause.** Reruns queued behind all first runs. Nothing completed during the first round, so one action of a bystander counted as growth. In an overload, first runs
  started just before their 2.5 s, and their reruns were refused.
- **Fix.** Reruns have a queue of their own, ahead of the first runs but behind the actions that skip. A started action is refused after 3 s instead of 2.5 s.
- **Tests.** `ActionBurstTest.BurstWithCostlyFirstRunsIsServedWhole` and `OverloadWithCostlyFirstRunsStillFinishesActions`, which failed before.
- **The same cause** kept a payee of another district lent for 8 s, and let all jobs of a burst reach their
  20 s together (`BurstWithSeveralLookupsIsServedWhole`, which was not run without the fix).
- **Another regression.** A rerun's whole age counted as a wait for CPU time, so one action with 30 queries slowed the clock of a node at 60% load. Only first runs
  now slow it (`fixed/nodes/query_waits_slow_the_clock.js`).
- **Still open.** Two scripts with 600 clients pass only sometimes at a load of 2 to 3 per CPU, so CI has neither. The lent payee waited under 5 s in four runs and 8.4 s in one, and
  three more runs failed in their setup. The bystander of a burst with key lookups waited 3.0, 5.0 and 5.9 s. Those failures were not traced. Before the last fix, the tester also saw one
  action wait 7.6 s at three times the capacity.
