# A recovered shard verifies the cut instead of repairing it

## Problem

After a forced recovery, a shard resumed from a log prefix that other shards had passed, and a reconciliation
repaired it while it served. Each fix of that repair exposed another race: release 0.4.0 had 7 open scripts and 3
`KnownDefect` tests that lost or duplicated goods. Money has no identity, so no comparison of objects could
have made it right, and nothing told the operator that it was wrong.

## Options

| Option | Verdict |
|---|---|
| More special cases in the reconciliation | Rejected: a stale copy acts before it is found. |
| Complete the lost records from the neighbours | Rejected without a trial. They have only what crossed the border, and not the local debit before it. |
| Roll every shard back to a consistent cut | Replicas keep two checkpoints, so only the backup can do that. `restore` already does. |
| Fence, verify, and otherwise restore | Chosen. Without a backup, the repair is a pure function of stopped states, which has no races and prints what it changes. |

The cost is availability. A recovery waits for every shard, and a loss that crossed a border needs a restore with new tokens.

## Details that were not obvious

- **The fence is a separate leader class.** `FencedLeader` replaces `LeaderService`, so no component needs a condition.
  For nodes and gateways the shard has no leader, which is an outage that they already handle.
- **One filter drops old messages.** The first design rejected old imports and releases in the state machine. A count of
  recoveries in each `ShardMessage` also covers definitions and key answers. It suffices, because the report follows the
  `FenceShard` in log order.
- **Key claims were a hidden dependency.** A node saved an outcome that it had read from shard 0, and no sequence recorded that.
  A lost `DecideKeyClaims` leaves all sequences equal (`LostDecisionOfAKeyClaimIsAGap`). The relaying leader now saves
  `ObserveShard` first, which adds one commit to a claim outside shard 0.
- **A backup could pass a lost import.** Readers let a release pass once its destination had been recovered, so the restore that
  `status` recommends would have been inconsistent. That exception now applies only to the recoveries of 0.4.0.
- **A restore kept the old leader's term.** Its log starts at term 1, so the next forced recovery of a once-recovered city would not
  have been recognized. The restore resets the term.
- **The skipped survivor needed no new handshake.** Each replica answers the join request of a forced recovery with its log position.

## Results

`RandomRecoveryTest` passed seeds 100 to 699 in the simulator. In 30 runs no record was lost, 169 resumed after a loss, and 401 stayed
fenced and needed 4,132 repairs. Its crowd stands on a border, so most losses cross one. It finds both planted bugs.

The first run of those seeds had 6 failures, all in the new test code. In 3 the checker let a record of the fence stand in for an
observed record with the same index, and so called a real gap consistent. In 3 the test counted a harmless rejected `Wake`.

`fixed/replicas/forced_recovery_duplicates_goods.js` loses the sending of 10 money and an item on the real programs:

| Way out | Item | Money |
|---|---|---|
| A running continuous backup | With the recipient | Exact; the payment is kept |
| A backup that was paused before the payment | With the sender | Exact; the payment is undone |
| `--from-replicas` | With the recipient | 10 too much, after a printed warning |

## An independent attempt to break it

On the real programs, 12 players sent goods, took items through loans, claimed keys and crossed borders during three forced
recoveries in a row. These cases held:

- With a continuous backup, each restore had the exact 6,000 money and 36 items.
- With `--from-replicas` on four shards, no item existed twice, and every account logged in. Each restored city recognized its next recovery.
- A local loss, and a lost voter beside a paused neighbour, resumed with exact totals.
- A city with a lossy recovery under release 0.4.0 opened with equal totals, and resumed after two further recoveries without a loss.

These did not, and each has a script in `tests/reproductions/fixed`:

| Script | Fault | Fix |
|---|---|---|
| `stalled_apply_copies_lost_edit` | `apply` carried a lost definition past the fence, so two districts ran different scripts. | Only shard 0's leader sends definitions. It answers the latest report at once, so `apply` does not wait for the next one. A check in `apply` would only have narrowed the race. |
| `restore_omits_local_loss` | `--from-replicas` claimed to lose "only the history", and dated the city by its newest shard. | It prints where each shard ends. |
| `restore_omits_lost_placement` | The newest definition listed a placement whose object was lost, so no `apply` created it. | The restore names it. No object names its placement, so creating it again could duplicate it. |
| `restore_leaves_seat_taken` | The repair removed a rider's link, and left its seat taken for good. | The restore vacates it. |
