# A script's read of a large distant group delayed other players

**Found by** an independent model tester of earlier leads.

**How it showed.** On servers with a fifth of a CPU, each read of a group with 180,000 items made a bystander wait over 5 s.

**Cause.** Each node and replica on a loan's route copies the group in one call, and [no function dominates](takeover-loops.md).

**Fix.** The lender's leader orders no loan above 65,536 objects for a script, and the read raises `RESULT_LIMIT_EXCEEDED`.
A full root has no more, so gifts alone can't make a character unreadable. The answer is `STATUS_FOUND`, which a request
for colocation did not get before.

| Rejected option | Why |
|---|---|
| A lower limit for groups | Stored groups exceed it, and gifts could keep a player out of a vehicle. |
| Lending only the requested root's items | It changes how loans apply and return. |

**Tests.** `districts/large_loan`, `reproductions/fixed/districts/large_loan_delays_bystanders.js`.

**Cost.** Such a read took 2 to 4 s on a fast machine, and now fails. A border crossing or a staff teleport still copies the whole group.

**Still open.** At a fifth of a CPU on a machine with a load of 6 per CPU, a loan of 64,000 items also exceeded 5 s in its one run. That is [a lack of CPU](../overload-loops.md), which no limit excludes.
`open/stress/k41_loan_within_limit_delays_bystanders.js` shows it; with servers that run a fifteenth of the time, the wait was 7.5 s. A loan is one message
that the state machine packs, forwards and unpacks in single records, so bounding a call needs loans that span several records, with new rules for
their takeover, recovery and restore. That was not attempted.

**Cost, found by a model tester of the change.** A rider of such a group can't be read either, and a call that failed for it was kept
until a reload. The limit stays: without it, that read stalls a whole district. The node now makes the root's kept calls due 5 s after such a
failure, or at a handoff (`fixed/districts/rider_of_large_vehicle_is_unreadable.js`). Waiting in the handler was rejected, since it blocks the root's other handlers.
The root's other kept calls run again too, and it stays live. The retry time is not saved, so after a node failure the call waits for a reload.

**Failed attempt: fewer copies.** Replicas skipped the unpacking of a loan that a transaction had only read, and three copies of its items. With servers
that run a fifteenth of the time, on four CPUs that other tests shared, the longest waits in four pairs of runs were 6.6, 6.5, 8.5 and 9.1 s before, and 4.1, 6.6,
4.6 and 6.3 s after. That still misses 5 s, and changes how stored records are applied, so it was not kept. Every hop still parses, copies and serializes
the message in one call. A third of the profile before it was TLS handshakes, probably of the leaders' probes of each other. With a cheaper key exchange,
one run on a busier machine still waited 17 s.

**A later profile** of the replicas and nodes, without starvation, was flat: `memmove` had 4.6%, and no function of the project over 2.3%. Each replica had 10 to 18% of the samples,
and each node 6 to 10%. So no local change gains the factor that is needed, and none was attempted.
