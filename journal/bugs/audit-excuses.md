# CI's audits could not fail on a missed failover

- **Found by:** an independent model reader of the tests.
- **Symptom:** Two of the three audits ran with `--safety-only`. Faults lasted 1.2 s, so they ended before any 5 s limit, and could hit a node without players. `overload`, `kill_all` and `partition_from_shards` never ran. The checker believed `is_view_stalled`, `has_event_gap` and the reported clock rate, excused logins, scripts, crossings, messages and lost connections during any shard's outage, and accepted either outcome at another shard's door.
- **Cause:** The audits ran beside 15 other tests, whose load broke their time limits.
- **Fix:** Faults last 6 s. Each wait names the shards that it needs, each flag needs a fault that explains it, and the clock rate is measured. The fixed scenario acts through a closed and an open door of another shard. Only the recording runs among the `timing` tests (`timing-tests.md`); the check of the record, which takes longer, runs with the others.
- **Test:** Six new corruptions of the record, and two widened ones, must be detected in each short run.
- **Cost:** About 140 s of CI for the recordings.

## What the stricter checks reported

| Report | Cause |
|---|---|
| Long run, four shards, seed 201: six moves waited 5.0 to 5.9 s while shard 0 was paused | A false alarm. Each player carried another, who was inside the stopped district. A step needs the doors near every member; the audit looked only at the carrier. |
| A passenger's moves waited for the rest of an outage | The same kind. They are saved with the driver's step, whatever their own direction. |
| Channel events were lost without a flag | A false alarm. A backlog's `leave_channel` and `join_channel` were in one batch, so no version showed the interruption. |
| An action across a healthy border took 4,982 ms during an outage | A bug: `door-wait-keeps-target.md`. |
| `remote_pay` waited for a stopped shard | A wrong guess in the new rule. The target's shard decides whether the target exists. Only a script's message needs no answer. |
| The operator's teleports waited up to 6.7 s | The next fault began while the backlog of a 6 s outage was still running, at about 20 teleports per second. A fault now waits for that backlog. On 12 CPUs at a load average of 57 the same queue waited 12.8 s. |
| Gap flags without a fault | Each followed the join of a channel, as documented; once the join was the former login's. |
| Gap flags at a first gateway switch in a world without events, long after a replica's restart | Spurious, and not fixed. Probably only the new gateway knows of the restart, and the client has no position to hand over. The audit accepts this flag, but no lost event with it. |
| An overloaded region ran at 0.147 and reported 0.205 | The report is a mean over 8 steps, and starts again after a handoff. The comparison was dropped; the measured rate has the limits. |

Short four-shard runs with about two idle cores or more waited at most 3.6 s. Three that shared their six cores with
other audits or simulator sweeps waited 5.4 to 9.4 s, in queues of actions on distant targets, and a long one 34 s.
