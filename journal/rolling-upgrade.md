# Mixing two releases in one cluster

## Problem

The rules version protected only replicas: the leader raised it as soon as every replica supported it.
Reading the mixed states of 0.1.0 and 0.2.0 showed wrong answers that nothing would report:

| Mix | Effect |
|---|---|
| Old node, world with scripts | It runs the built-in rule without the hooks |
| Old node, ban or freeze | Protobuf keeps the unknown fields, but the node doesn't enforce them |
| Old node, message with a staff or damage payload | It consumes the message as a payment of 0 |
| Old gateway | It ignores the allowlist |
| New node, old leader | The chat is saved, and reaches nobody |

## Options

| Option | Why not |
|---|---|
| Only document the order | A forgotten machine gives wrong answers for good |
| Peer protocol 2 | The new `nimbara status` couldn't ask an old leader, and the operator needs it between two replicas. A node that systemd restarts after the package's installation would be locked out. |
| Refuse old nodes at the activation, as it was | The last replica's restart would disconnect every node |
| Refuse them only in a world with content | Bans, locks and damage need no content |
| **Make nodes and gateways part of the activation** | Chosen |

`PeerHello` has the peer's newest rules version. The leader activates only while no older node or
gateway is connected, and every replica refuses them afterwards. A new leader also waits until every
open session has attached or ended, because it may not have heard from the old nodes yet. Until the
activation, new nodes refuse the new actions, so a mixed cluster behaves as the old release. The order
of roles then doesn't matter for safety, and a downgrade is possible up to the last restart. A city
created with content or districts needs version 2 from its first record.

What remains: an old gateway that is cut off from the leader during the last other restart is refused
on its return. Pose reports and service logins that reach an old node are treated as a velocity of zero
and an ordinary login; no 0.1.0 client sends them.

## Runs

`rolling_upgrade.toml` from 0.1.0, on a 32-core machine with a load average near 90 from compilers:
no session ended (P6), no safety violation, no takeover of a live node, every node empty at its
deadline, and no replica refused a peer. The timing promises failed (longest stall 5.7 s, generator lag
14 ms), in steady periods as much as in restarts, so that run says nothing about latency.

The reverse order (gateways, nodes, replicas) at the smoke scenario's size passed, with a longest stall
of 105 ms; the rules rose after the last replica. With one old node among new replicas and gateways
they stayed at 1, and 0.1.0's `up` then ran the same directory.

A cluster directory of 0.1.0 started with the new `up`. The rules rose 2 s after the start, once the
old sessions had timed out; the console's cursor was refused once and accepted a second later.
0.1.0's `up` then stopped with "the log needs rules version 2". One break was unintended: with
`ws://0.0.0.0` in `cluster.toml`, the gateway asked for `--allow-plaintext`, which `up` didn't have.

## Fixtures

The expected values are what the writing release reads from its own files: its `dump`, and the
checkpoint that its replica writes after recovering a copy. A JSON dump was the first idea, but binary
messages compare by field, and a removed field then shows as an unknown one. The first archive had
1.6 MB, most of it the write-ahead log of a killed console; stopping it first gives 0.6 MB.
The second shard's outbox was empty in the first recordings: 3 s with one shard paused saw no
crossing. With 60 vehicles and 10 s it has sealed groups, but still no forwarded message.

## Rules version 3: stop and start

Version 3 changes what nodes and gateways must do with existing messages: grants and snapshots come in
chunks, saved fields keep their visibility, and distant objects stay in their shard. An old node beside a
new one would give wrong answers, and a new node under a log with rules 2 would send records that the
log rejects.

| Option | Cost |
|---|---|
| Keep the negotiation, and give nodes, gateways and the leader both behaviours until activation | Every replaced mechanism stays, with its defects, only to run beside old processes for a minute |
| Keep the negotiation, but open no session before activation | The city stops during the upgrade anyway, and the negotiation decides nothing |
| Raise the peer protocol, and let the first leader activate the rules at once | One restart of everything; sessions survive it, as they survive `SIGKILL` of every process |

Chosen: the last. It deleted the per-peer rules versions, the wait for every replica and session, and the
retry in `apply`. A new city also no longer runs its first records under rules 1 while it waits for the
third replica. Releases with equal protocols can still be upgraded one process at a time.
