# Bounded work: messages, grants, snapshots and sizes

All times are from a shared 32-core machine with 20 to 115 runnable threads, on loopback with three
replicas. They show orders of magnitude only.

## The problems

Outside tests of 0.2.0 stopped a shard with ordinary use:

| Case | Seen | Cause |
|---|---|---|
| A payday to 20,000 dormant accounts | No leader; a bystander waited 21 s | The leader woke every target at once. Each grant and each handoff scanned all pending messages and unpacked their dormant targets. Routing marked a dormant target writable, so every replica repacked it. The undo log searched a batch's messages linearly. |
| A handler that sends two messages for each | Endless failovers past 256 MiB | No limit, and an attachment sent the whole backlog at once |
| A node's restart with 289 MB of items | Never served again | One grant per record, above the transport's 256 MiB |
| Gifts of 8 kB notes | The login timed out | One frame had the whole inventory |
| 60 players with a view of 5 km | The gateway lost its feed for good | It exceeded the log's 262,144 topics at each attempt |
| An escrow sends goods and deletes itself | Nobody had them | A returned message without a target stayed in the log |

## Who enforces a limit

A node can't know a shard's backlog at the index where its batch will apply, so a limit in the apply
rules would reject live batches. Options, of which only the last was built:

- The log accepts the batch and bounces the excess message. A returned message is pending too, so
  that bounds nothing.
- A credit saved in each sender. Consumption would have to change the sender, under another owner.
- The leader measures, and tells the nodes what to refuse. The overshoot is what nodes send during one
  commit. Old logs replay unchanged, and the checker needs no new rule.

A flat limit per shard would let one script block every payment. One per sender must admit a payday
of 100,000 (30 MB), and then a few senders fill the shard. So the sender's limit drops from 64 MiB to
64 KiB when the shard is half full. A shard repeats its restrictions to the others, since their
senders can fill it; declining imports instead would block the link for every sender.

The size of a root is measured once per transaction that enlarges it. A running total in the store
would save that, but would cost every mirror and replica a walk up the holders at each change, and
has to survive the undo log's transient cycles. The limit itself bounds the walk at 65,536 objects.
The first design had one limit of 16 MiB per group; gifts could then have filled a player so that no
vehicle took them. Hence 8 MiB per root and 32 MiB per group.

## Delivery

A window per node that only consumption reopens was rejected: two targets whose handlers wait for a
stopped shard would hold all of it. The window per target is reopened by consumption, and the credit
per node by any saved batch. Wakes are paced by consumption, with an expiry for the same reason.

With the leader's scans gone, a payday to 100,000 accounts kept its leader, but the bystander's worst
wait was still 258 and 296 ms in two runs, all in the first second; later seconds had 50 to 118 ms. The
guess that one more hot spot remained was wrong: no function had more than 7% of the samples of the
leader or the nodes. The payer's 64 queued actions ran back to back, and put 32,000 messages ahead of
the bystander in the log. A node now lets an actor's script actions use 1,024 new ids per step, and
all other handlers of a partition 2,048.

Waits of 400 to 940 ms remained after that, also on a RAM disk. They were the measuring script's own:
it encoded the 200 actions in one turn of the event loop that also timed the bystanders (682 ms in
one run), so the two figures above are suspect too. With that corrected, in alternating runs, the
worst wait of five bystanders, whose idle wait is 50 ms, was:

| | Runs |
|---|---|
| Without the limit per actor | 340, 372, 336 ms |
| With it | 88, 102, 253 ms (82 runnable threads); 143, 85 and 73 ms in three other runs |

The limit costs the payer time: its 200 actions take 3 s instead of 1 s.

A backlog of 414 MB that 0.2.0 had built drained in about 25 s after the upgrade, while the bystander
waited at most 57 ms.

## Grants and snapshots

A granted group can't change until its node has it, so the leader queues ids and encodes them as the
connection drains. Verdicts and heartbeat replies overtake the queue. After a leader change the node
reports an index and a root. That alone was not enough: an adopted group may have a member above that
root, and may have been unlinked since, so the node also lists those members. The 289 MB takeover
completed with one failover, and the bystander, on the surviving node, waited at most 99 ms.

A snapshot must be the state at one index, so the leader copies the objects, which share their data,
and later messages wait behind the parts. The subscriber applies it whole. Activating topics one by
one would avoid that pause, but a mirror would then mix indexes during a reset. It was not built.

## An Attach from an earlier term

At 71b5a85, simulator seed 2058855, one of 150,000, had an open session's batch rejected with
`VERDICT_STALE_EPOCH`. Chunked grants and motion states were suspected; neither was the cause.

A one-way partition delayed the nodes' `Attach` to the leader of term 6. Another replica led term 7,
and granted object 1 at index 926. The first replica led term 8, received the old `Attach`, repeated
every grant after its `last_grant_index`, and ignored the current `Attach` as a duplicate. The node had
an unsaved handoff of object 1, so it adopted an object that it no longer owned. Without a handoff no
fence fails: the repeated grant resets the node's copy, which diverges from the log. The same run
rejected another such session 145 entries later, for a row in the wrong cell.

Only the last option was built:

- A term in `Attach`, so that the leader ignores an old one. It costs no failover, but changes the schema.
- The node skips grants that it has adopted. The leader's queue would still hold ids that the node may
  delete or hand off, which breaks the queue's invariant.
- A connection has at most one unanswered `Attach`. If that replica leads again, the node redials it.

If the old `Attach` does arrive in the new term, the leader sees a disconnect and ends the session. In
this seed three nodes failed over for that reason.

The regression test, `AttachDelayedIntoLaterTermDoesNotRepeatAdoptedGrant`, at first passed without the
fix: it healed a partition for less than the retransmission delay. With a link delay of 1 s it passed
too, because the node had reached its limit of unsaved steps and moved nothing. It uses 150 ms.

## Inventories

The first frame had 256 KiB of items at first. The simulator's test of a full container then failed
P13: 4,096 items with the longest names have about 600 kB, and their client saw a part of a saved
inventory. With 768 KiB, only custom fields can make an inventory arrive in parts.

## Views

Clipping the cells to the world's bounds fixes the reported case, but not a large world, nor many
players in instances of their own. A lower limit on the radius would break valid worlds and fix
neither. So the gateway also counts its topics, and refuses the one view that exceeds them. Shrinking
that view instead would break the view contract without a sign.

## Undeliverable goods

Redirecting inside the batch's apply would need a second path for what 0.2.0 left behind. A record of
the leader covers both, in slices of 256. It only changes the target, so a node consumes the message
as usual, and the history shows it. One account per message would be simpler, but a faulty script
would leave staff with thousands. One per shard would grow without a limit. So an account is used
until it refuses a message, which is why a returned message may now be refused.

## Imports into a full shard

Imports could take a shard to the 2 GiB at which no checkpoint can be written. Only the last option
was built:

- Refuse creation in every shard once one is full. The existing objects of two shards can still meet.
- Serialize checkpoints in parts. That changes the format, and only moves the limit to the memory.
- Past 1.75 GiB the leader proposes no import. The source's window fills, and the rest stays in its
  outbox, which now counts toward its own size. That needs no message and no rule of the log.

The cost is that players who enter such a shard stand still, and its lent roots stay locked, until it
has room. Between 1.5 and 1.75 GiB only creation is refused, and the alert fires. A new leader measures
its objects at once, because it would otherwise import without a limit until its first scan ends.

## Long queues of removed roots

Deleting or sealing a root rerouted all its messages in one record, up to about 900,000. The first idea,
to route the first 1,024 and leave the rest, is not deterministic: a replica that has loaded a
checkpoint orders a queue by id, and the others by arrival. So a record routes all or none, and the
leader names the others in the record that already recovers undeliverable messages.

## Limits that met loans

- A pending link was checked against the group's size a second time. A root's own state is exempt from
  that limit, so a rename after the link could exceed it, and both groups stayed locked for good.
- A node aborted if its store had a link that left a loan. The log can't see such a divergence, and may
  accept the operations. The node now undoes the transaction and sends it with loan 0, which the log
  rejects, so the quarantine gets the handler's name.

## Not bounded by a constant

- A new leader, a takeover and a status request each pass once over the live objects, and a checkpoint
  copies one pointer per pending message.
- A full shard still wakes dormant groups, which then count uncompressed, and registers characters.
  Tombstones and the key directory are not measured.
- A group that an earlier release let grow past 256 MiB is granted in parts, but can't cross a border.

## The payday on an idle machine

At 23c9bf6, with every process on one idle VM of 8 vCPUs, a payday to 100,000 dormant accounts made a
bystander wait at most 79, 67 and 60 ms in three runs. Afterwards its longest waits were 51 to 58 ms.
