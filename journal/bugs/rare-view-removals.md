# Objects left a view while they were in range

Sweeps of 76,800 simulator seeds had five violations of P23 and one of P13. Six further reports had no test. A model
developer traced the seeds at ab4cb45 and 8469b72, by printing each feed update, subscription and `LocateReply` of one object.

## The five seeds have one cause

A feed removes a root that is outside the topics *that it has answered*. The gateway kept some such roots and asked the
shard with a `LocateRequest`. It took the reply "I have it", without an upsert before it, as proof that the root was outside its
topics. But a late feed answers a request before it sees a later subscription.

| Seed | The late feed's order |
|---|---|
| 537251, 604399, 641371, 659338 | The removal for an earlier unsubscription; the reply to an old request, which drops the root; the upsert for the new subscription |
| 634291 | Another shard has sealed the root. The reply to an old request drops it; then comes the upsert for its new cell. |

This was the third fault of one kind. The [first two](flicker-after-teleport-back.md) had led to four special cases: keep a root if its own cell is unanswered,
or an adjacent one; with one shard, withhold the objects of an unanswered cell, and all objects after a teleport. They had two more faults:

- An object that teleported past the adjacent cells left the view and entered again.
- A viewer that teleported 30 m every 50 to 100 ms often had an unanswered cell. It never saw 69 of the 280 objects that it passed.

## The rule

The store keeps every root that a feed removes from a subscribed cell while any cell is unanswered. `LocateReply` has the
root's pose, and the gateway drops the root only if none of its present cells contains that pose. One shard follows the same
rule, and the four special cases are deleted. The viewer above sees all 280 objects.

| Rejected by reasoning, and not built | Why |
|---|---|
| Ignore replies while any cell is unanswered | A busy gateway on a slow link always has one, so a player who logged out would stay in view. |
| Search 5 x 5 cells instead of 3 x 3 | The view's radius is a setting, and a teleporting viewer still delays the removal without bound. |
| Withhold entries only if an unanswered cell is within the view's radius | Longer teleports starve the view again. |
| Run the whole merge with one shard too | Every row and every coupled group would pay for it. One shard now pays only while a root is kept. |

A kept root costs one request, and leaves the view one round trip later. The cost in CPU time was not measured.

The change exposed one more fault: a kept root took the movement row of the update that removed it. If the same record had
changed the root, the result was a state that was never saved. A kept root now skips that row.

The tests are `tests/gateway/unanswered_cell_test.cpp`, `SimulatedViewTest.OnlyAnObjectInAnUnansweredCellStaysInView` and
`MergedStoreTest.RetainedRootSkipsTheStepOfItsRemoval`.

## An inventory lacked items: the checker

Seed 652213 passed in its first ten replays at 8469b72, which suggested a mistyped number. A search of similar numbers then
failed on the seed itself. It failed 13 of 48 runs with identical logs, so the nondeterminism had to be in the checker.

The client had logged in during a loan, which permits an incomplete inventory. To recognize a login's first update, the checker
read the previous one with `std::prev` on a pointer into a `std::deque`. At the start of a block that read foreign memory.

The test is `LentInventoryTest.AcceptsTheFlagOnlyInTheFirstUpdateOfALogin`.

## A later login ended a session: the load generator

The suspects were an [abandoned login](abandoned-login-replaces-session.md) and the checker. Both guesses were wrong.
165,000 simulated logins with paused and delayed hosts ended no session. Two of five runs on real processes ended one each; they
had 2,000 players with short sessions and a round trip of 55 ms, on three or four CPUs.

The log had two logins 120 ms apart with different ids, and the bot's history had two starts of a session in the same millisecond. A
bot yields to the thread's due timers while it records the view of the session that it supersedes. After an event, `BotScheduler`
no longer counted the bot as busy, so that yield could run the bot's own timer, which started the session again. The servers correctly let the
later of the two logins win. The simulator has no `BotScheduler`.

The test is `BotSchedulerTest.DoesNotReenterTheTimersThatFollowAnEvent`.

## Reports that a directed test did not confirm

The original runs were not kept, so these explanations are inferences.

| Report | Test | Result |
|---|---|---|
| A trade 0.4 m from a paused district did not wait for its doors | `BorderDoorTest.ATradeBesideAStoppedDistrictWaitsUnlessNoDoorThereCanBlockIt` | A line straight away from the border does not wait, and has the same result as with the doors. A line along the border waits, and is then obstructed. |
| An overloaded client's inventory differed from the log | `ItemFailuresTest.OverloadedClientGetsOnlySavedInventoriesAndCatchesUp` | It differs while the client lags. Every inventory is the saved one of its tick. |
| Refusals were stamped before their target's logout | `LoginFailuresTest.RefusalOfAGiftAcrossABorderFollowsTheLogoutOfItsTarget` | On the global clock each refusal follows the logout. [Clock skew](../unexplained-scenario-results.md) remains the explanation. |
