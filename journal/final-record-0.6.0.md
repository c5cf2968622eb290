# The last outside check of 0.6.0 (model-labelled)

A tester who wrote none of the code recorded what clients sent and received, with one process per role on loopback, and
checked each record against the promises that its workload covers. **All eight runs at 6e488811 passed.** No run at either commit
showed a loss, a duplicate or a wrong answer. One bug is open: [an overload that is not shed](#the-open-bug).

The runs had 12 CPUs, three runs at a time, on a machine with 32 CPUs and a load average of 35 to 105. A seed fixes the choices, not the timing.

## Faults

- **Standard (16, shuffled).** A kill, SIGTERM, pause of 10 s and partition of 6 s, each of a node, a leader and a gateway; a leader with an
  empty disk, with an old disk, and with an old disk beside a lagging follower; a kill of every replica, node and gateway.
- **Extra (6).** A host's kill; 30 s of random kills and pauses; a kill of a district's nodes and the first shard's leader; a leader cut off from the
  other shards; resets of a leader's links; and a host's pause (`features`) or a shard's kill (`ledger`).
- `features` and `ledger` also kill the console. `ledger` restores two backups, and checks both cities.

The longest wait is that of an action (in `ledger` also of a move), and its limit is 5 s. For faults of several replicas at once, it counts from the fault's end.

## Runs at 6e488811

| Workload | Shards | Seed | Faults | Actions | Verdict | Longest wait | Violations |
|---|---|---|---|---|---|---|---|
| `features` | 1 | 9203 | standard | 7,338 | pass | 1.0 s | none |
| `features` | 4 | 9204 | standard | 7,187 | pass | 4.8 s | none |
| `ledger` | 1 | 9202 | standard | 13,164 | pass | 2.9 s | none |
| `ledger` | 4 | 9201 | standard | 15,322 | pass | 3.0 s | none |
| `mobility` | 1 | 9206 | standard | 6,627 | pass | 3.6 s | none |
| `mobility` | 4 | 9205 | standard | 7,309 | pass | 2.4 s | none |
| `features` | 4 | 9207 | extra, with live edits and two gateway threads | 5,790 | pass | 3.9 s | none |
| `ledger` | 4 | 9208 | extra | 8,866 | pass | 3.5 s | none |

`features` does not limit a login's wait. In 9203 one login took 5.7 s after the kill of every process, without a queue position. It probably waited for a slot, as the logins beside it did.

## Earlier runs at e236af6b

| Workload | Shards | Seed | Faults | Actions | Verdict | Longest wait | Violations |
|---|---|---|---|---|---|---|---|
| `features` | 4 | 9101 | standard | 7,072 | pass | 4.4 s | none |
| `mobility` | 4 | 9103 | standard | 6,566 | fail, checker (a) | 3.2 s | 5 `flicker` |
| `mobility` | 1 | 9113 | standard | 7,031 | pass | 1.3 s | none |
| `ledger` | 4 | 9102 | standard | 2,715 | fail, probably harness (b) | 20.5 s | 581 waits, 9 ended sessions (the 4 examined were login timeouts) |
| `ledger` | 4 | 9104 | standard | 7,976 | fail, probably harness (b) | 6.7 s | 7 waits |
| `ledger` | 4 | 9105 | 10: three kills of every process, each with a node's partition; 4 of leaders and gateways | 3,705 | fail, probably harness (b, c) | 11.0 s | 37 waits, 1 ended session |
| `ledger` | 4 | 9112 | 6: each kind of 9105 once | 5,870 | pass | 2.7 s | none |
| `features` | 1 | 9106 | 6: overload with a node's and a leader's kill; 4 others; live edits | 12,537 | **fail, product** | 28.5 s | 6,356 waits |
| `features` | 1 | 9107 | overload | 4,924 | **fail, product** | 28.8 s | 2,874 waits |
| `features` | 1 | 9110 | overload, with reads of other objects only | 3,042 | **fail, product** | 29.9 s | 1,724 waits |
| `features` | 1 | 9111 | overload, with transfers only | 3,077 | **fail, product** | 37.7 s | 2,045 waits |
| `features` | 1 | 9108 | overload, with reads of world fields only | 5,469 | fail (d) | 6.7 s | 101 waits |
| `features` | 1 | 9109 | overload, with queries only | 4,271 | fail (d) | 5.9 s | 34 waits |

- (a) Each removed player had teleported, and its own frames came late. The checker now locates a teleport by its tick, and passes that record.
- (b) The clients lacked CPU time: their event loops stalled for 3 to 9 s. With the clients in processes of their own, from 9112 on, all four runs passed.
- (c) The player was banned and unbanned while it had no connection, so its session was rightly over. The checker expects the reason `banned`.
- (d) Only actions from the overload's last 3 s exceeded 5 s. The manual serves that remainder whole, like a burst.

## The open bug

**An overload is not shed if some actions need an object on another node.** It needs no fault, and loses nothing. 36 players on two nodes send
actions at three times their capacity for 15 s, and every fourth action reads a random other player. The table has the longest wait of the first 10 s.

| Commit | One shard | Two shards, default settings | Control: the action reads its own player |
|---|---|---|---|
| e236af6b | 28.0 s | 22.1 s | 4.3 s |
| 6e488811 | 25.0 s | 28.0 s | 5.9 s beside four other clusters, and 3.6 s in a repetition without them |

The manual's shedding is meant to bound these waits, but P8 states its 5 s only for a failover. The probable cause was read, not traced:
`InputProcessor::run_actions` never sheds an action that waits for an object, the player's later actions wait behind it, and the
backlog's age restarts whenever no actor is deferred. The reproduction is `overload_with_distant_objects_is_not_shed.js`.

## The checkers

- In each run at 6e488811, `features` detected 23 of 23 corruptions of its record, and `ledger` 21 of 21. `mobility` detected 15 of 15 in 9103.
- The changed `flicker` check missed one added mutation, and reported 41 of 85 removals that were injected into 9205. It judges a removal only if neither player teleported or stalled around it, so it is a sample.
- A reported event gap excuses the events around it. Gaps were rare: at most 3 in a run at 6e488811.
- Not covered: levels, TLS, webhooks, imports, erasure, forced recovery, upgrades, and more than 200 players.
