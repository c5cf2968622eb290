# Handoffs restarted an action's timeout

**Found by** independent model testers of the districts and of the clients' record. An action that needed a stopped shard had
no result after 50 s if its actor changed partitions every 10 s.

**Cause.** The start of the wait was only in the owner's memory.

**Fix.** `ActionWaitTracker` saves the elapsed time in the actor's server section, at a handoff after at least 25 ms and every 2 s.
A login clears it, because it reuses the sequence.

| Option (only reasoned about) | Why not |
|---|---|
| The gateway sends the action's age | It includes an outage of the actor's own shard, after which the action would be refused untried. A gateway switch resets it. |
| Save the start as a world time | The clock of a restarted shard jumps forward. |

**Tests.** `OutageTest.HandoffsDoNotRestart...` and `TakeoverDoesNotRestartTheTimeout`.

**Cost.** One small transaction per save, only with districts. Time in transit does not count, and a takeover loses up to 2 s.
