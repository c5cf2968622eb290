# Scripts across owners

## Problem

Script authors must not see partitions. A handler discovers its parties only by running, may have no
player behind it, and must run exactly once through handoffs and failovers. The options below were
reasoned about; only the chosen ones were built. `tests/districts/scripts_test.cpp` runs them on four
shards with failing nodes and leaders.

## Who moves

Built-in actions move the group with the lower anchor, which may be the actor. For a script that
loses the list of parties found so far at every move of the actor, and with four parties the groups
chase each other while earlier ones drift home. So a handler stays and pulls each party to itself.
Only an action's declared nearby target keeps the built-in order, so a busy shop stays put.

Pulling alone livelocks when two handlers need each other's parties. A waiting handler therefore
pins what it has read, and yields only to an older request (wound-wait), so the oldest finishes. The
built-in deferral of two slots is too short for several fetches. A pin instead lasts 1 s from the
latest rerun, so a party in a dead district doesn't block the others. A partition that has
left the map ignores pins, or a drain would wait for them.

The first contention test passed with the pins disabled: on a fast network every fetch ends within a
visitor's residence. With 40 to 50 ms from each node, four handlers that each need up to seven other
characters don't all finish in 20 s without pins (3 seeds of 3), and do with them.

The cost: a far player who is read is simulated elsewhere for 10 slots, and a hot account makes one
trip per partition that needs it. All handlers that wait in one partition run on one arrival.

## Answers that would depend on the partition line

- **Items.** The log locates roots only. A bystander's item would be found on one side of a border
  and missing on the other, so an item is found only after its root, on both sides.
- **Hooks.** A far target is refused by the log before any hook runs, while a local one would reach
  `before_action` first. So the rule runs once as a trial, and hooks see only accepted actions. With
  an empty hook, `toggle_door` takes 5.2 to 6.1 µs, against 2.7 to 4.3 µs without.
- **Nearby objects.** Skipping ghosts when the circle is inside the partition's area is wrong:
  hysteresis, visitors and long groups put other owners' objects there. Pulling every neighbour would
  move a crowd for a read. So `find_nearby` always merges the feed's ghosts, subscribed on demand.

## Exactly once

Every cause of a handler is saved, and the handler's transaction removes it. Login and zone handlers
were first planned as calls from the login code, but a kick logs out from inside a message, and a login must not
wait for a handler's parties. Now the saved state has the login and zones that scripts were last told
of, and any owner that finds a difference appends a trigger.

A key claim is its own record, in shard 0, and needs its object to be saved. It can't be part of a
transaction, so it is a trigger too, with `on_key_claim` for the outcome. A lookup and a claim of one
key can be in flight together, which is why the reply names the claimant.

Zones need no index: each character keeps its distance to the nearest zone edge, and a step compares
one displacement with it.

## Game time

Saving each timer's remaining steps would write every timer at every step, and saving each delay
would add writes exactly when a partition is overloaded. A timer saves a world time, and the
partition postpones it in memory by the slots that it skips. A handoff saves the postponement. A
crash lost it, until it was [also saved periodically](bugs/game-timer-fires-early.md).

### When the world clock goes back

At commit 4a211da, simulator seeds 413704 and 486840 ended with 8 and 10 effects of 11 timers. No timer
was lost. A trace of the queue showed that a new leader had set the world clock back by 2.5 and 2.8 s.
The partition's slot followed, but its timers kept their world times. At a clock rate of 11%, that
added over 20 s to a timer of at most 0.3 s. In the first seed the clock then jumped forward to the
other shard's, and the skipped slots postponed the timers by as much.

The game clock is now continuous: a slot regression counts as negative skipped time. A timer that has
seen no step keeps the delay that it had at its arrival, which also covers a stalled partition, whose
slot does not go back. With only this change, both seeds pass, and their logs are unchanged up to the
regression. A longer drain timeout would have hidden the defect. A world clock that never goes back
would need a saved lease on future times; that was only reasoned about.

The correction is saved like a postponement. If the node crashes first, the timer is late by the
regression.

## Starvation of a contended account's timers

On real processes, 8 players in 4 partitions with 640 deposits per second on one account delayed
nothing: 25 of 25 timers and messages ran in 5 s. That looked like a refutation, but the account rested
between steps. With 10 to 20 ms from each node, another request waits at every arrival. Of 20 due
runs, a plain timer then had 3 to 5, and one that reads a far character 1 or 2 (3 seeds).

There were two causes. Timers were only looked at when a step starts, and the account never stayed
that long; they now run on arrival. And a waiting handler restarts with a new priority when its own
root is fetched, so it was always the youngest. Saving its age would cost a write per move, and an
absolute priority would let timers starve players. Handlers without a player now count as 1 s older,
and those of an account as 2 s. Both timers have at least 15 runs; the two changes were not measured
separately.

## What neighbours see of a far fetch

Within one shard, nothing. A character fetched into a district more than 256 m away stood still in
its neighbours' views for 650 to 700 ms per read, since gateways don't mirror its cell there. The
residence of 10 slots exists for replies between nearby players, so such a visitor now leaves after
the next step: the longest gap is 150 to 216 ms, against 107 ms without reads (busy machine).

The audit then found two broken promises with the same cause. A gateway follows its own client into
the far shard, but not the vehicle, so the pair was torn apart. And after a switch, the new gateway's
unchanged copy was older than what the client had seen.

| Option | Verdict |
|---|---|
| Subscribe to the visitor's cells at the far shard | Links any gateway to any shard, the first visit is over before the link is up, and a vehicle leaves those cells. Not built. |
| Move the reader instead | Its neighbours have the same problem. |
| **A coupled visitor takes no step, and no visitor enters a view** | Its own district makes up for up to 4 steps. A client that switches meanwhile lacks the visitor until it returns. |

The first version suspended a group only when it arrived. The next audit showed the same tear for one
step after a teleport, which also leaves a group beyond the margin. Each step now tests coupled groups,
and a teleport ends a visit. Two gaps remained in the gateway. A copy counted as tracked whenever its
shard was near the view, though its own cell was not subscribed there. And a member's change of state
was still missing beside a followed member's, so a gateway that follows one member now follows all.

One case remains, with or without these changes. In `borders.toml` on four shards, the privileged
character that directs NPCs all over the city leaves its neighbours' views: 5 and 8 violations of P23
before, and 14 and 4 after (two seeds), while those of P7 went from 4 and 4 to none. A built-in action
may move the actor instead of the target, so a series of them presumably keeps it away for over 2 s.
