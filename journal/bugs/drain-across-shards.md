# The console's `drain` with several shards

- **Found by** independent model testers of the changes to the console.
- **Symptom.** With three stopped shards, `drain` exceeded its 10 s. After the first fix, a refused `drain` stopped a
  node of the same name in another shard.
- **Cause.** It first waited 5 s for each shard in turn. The first fix sent the request to all at once, and reported one
  reply.
- **Fix.** The statuses select the first shard with a serving node of that name. Only if none has one are all asked.
- **Tests.** `fixed/operations/drain_waits_past_10_s.js` and `fixed/operations/refused_drain_stops_node.js`.
- **Cost.** Up to 1 s more while a shard is down.
- **Found by a model tester of the fix.** Without statuses, all shards were still asked. It now repeats the status
  request for 3 s, and then reports `UNKNOWN` (`fixed/operations/slow_status_drains_second_node.js`).
