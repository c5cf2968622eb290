# A teleport into a stopped district stranded the player

- **Found by** an independent model tester of the console.
- **Symptom.** The teleport had status 200. The player could neither act nor be teleported back.
- **Cause.** The console checked the shard of an action's target, but not that of its destination. A seal can't be undone.
- **Fix.** `teleport` and `spawn` also wait for the destination's shard, and answer 503 at the deadline, with nothing sent.
- **Tests.** `fixed/console/teleport_into_stopped_district.js` and `spawn_into_stopped_district.js`.
- **Cost.** None. A teleport that is sent before the console detects the outage still waits in the outbox.
