# Long work caused takeovers without end

**Found by** an independent model tester of stress and limits (four cases), and one of earlier leads (the loan).

| Case | How it showed |
|---|---|
| Backlog | 400 players with 12 KB of table fields got no results after an outage of 20 s, with 32 to 51 takeovers in 40 s |
| Gift | One `remote_give` of 1,000 items with table fields stopped a partition, also after a restart of every process |
| Offer | 64 `offer_trade` of a bag with 56,000 items: 35 takeovers in 20 s |
| Login | A character with 1,000 such items: 38 takeovers in 20 s |
| Loan | One read of a distant group with 180,000 items: 12 to 19 takeovers, and a wait of 16 to 24 s |

**Cause.** Only the stepping thread sent heartbeats, between two calls, and a new owner had 405 ms. Longer work
was never saved, so each successor repeated it. Built-in actions, messages and logins ran as they arrived, without a budget.

**Fix.**
- A second thread sends busy notices while the stepping thread is late and its CPU clock advances. A stopped or
  deadlocked process stays silent. One call may last 3 s. The thread also continues a blocked write, since a notice
  would otherwise wait behind a large record for the busy thread.
- `Inbox` and `ActionScheduler` each spend 25 ms per poll. Deferred characters take turns. Only the saved sequence overtakes the
  inbox, so that steps continue. The marks of consumed messages don't, because a repetition may still be queued.
- `TimeoutSeries` lengthens repeated timeouts, so work of up to 128 s finishes on some owner.
- An offer is refused for its size before its goods are digested, a resent login no longer examines the inventory again, and
  the examination copies no tables.
- A node no longer takes its own long call right after `Attached` for silence of the leader.

**Tests.** `simulator/long_work_test.cpp`, `simulation/backlog_test.cpp`, `net/busy_report_test.cpp`, `coordinator/failure_test.cpp`.

**Failed attempts.**
- The first series applied only to the owners of partitions that were newer than the last timeout. A node that rejoined
  got the area while the busy successor still held its objects, so that successor had 3 s again.
- A backoff of the gateway's resends delayed actions that were really lost beyond the 200 ms that `ResendsLostInputs`
  allows. The backlog recovers without it, so it was dropped.
- The loan still failed after the node's fix, because it also deposed the log leader: see [busy-leader.md](busy-leader.md).

**Not built.** A built-in action has no CPU limit of its own. The limits on the size of a root and a group bound it, and a
refusal by elapsed time would make a legal login or gift depend on the machine.

**Measured** on a shared machine at a load average near 50. The longest wait of 16 players after `SIGSTOP`, in ms:

| Paused | 0.3.0 | With the fix |
|---|---|---|
| Node | 309, 332, 254 | 283, 293, 265 |
| Leader | 268, 282, 283 | 264, 259, 253 |

With all servers on one CPU instead of four, the first four cases had no takeover of a running node (one run each).

**Not solved.** With all servers on one CPU, the loan finishes without a takeover, but a bystander waits 9.9 s, because each node and replica
copies the group in one call. It waits 2 to 3.6 s without that limit. A profile had no function above 6%.
Such a loan is now [refused](large-loan-delays-bystanders.md).

**Cost.** A node that spins is replaced after 3 s instead of 0.27 s, and its spinning successor after 4 s. A third one within 10 s of
that takeover has 8 s, which exceeds the 5 s of a failover, unless [it allocates nothing](third-hung-node.md). Peer protocol 3 has `BusyNotice`.
