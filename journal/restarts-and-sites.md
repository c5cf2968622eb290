# Restarting every process, and losing a site

## A restart

The festival's processes were killed and restarted three times, 12 s apart. The servers and the bots shared four CPUs of a busy machine.
The stalls were 4.4, 4.9 and 5.2 s.

| Part of the last stall | Duration | Change |
|---|---|---|
| Replay of 20,000 entries | 2.5 s | A checkpoint on `SIGTERM`. Entries also count toward the interval: 64 MiB of implied steps are several minutes of the festival. |
| Wait for the former nodes | 1 s | A ready node with the same name ends it. |
| Eight takeovers in turn | 0.6 s | Players are granted first. One record for all was not built. |

With `SIGTERM`, and `SIGKILL` 0.3 s later, the same setup stalled for 2.8, 3.7 and 5.5 s while other tests ran on those CPUs. The
replicas' start took longer each time, so they had probably not finished their checkpoints. The harness can't wait for an exit.

`scenarios/full_restart.toml` therefore restarts the replicas only after their notice of 3 s. Its one run had four CPUs of a busy machine for the servers and the bots, and was invalid by the
bots' lag. It stalled for 5.6, 4.6 and 4.7 s, which include those 3 s, and violated only the limit of 5 s and the view completeness.

`OutageTest.KnownDefectLateRestartOfEveryProcessOnBusyCpusExceedsFiveSeconds` scales that down, with a CPU cost for each received message. Its three seeds stalled for 3.3 s
at 1 ms, 3.5 s at 2 ms, and 7.7 to 9.0 s at 4 ms, at which the city answers in 1.7 s without a restart. It has no cost for the replay. No fix was attempted.

`scenarios/stalls/restart_up.js` restarts `nimbara up`, which waits for the exits.

| City, with 1,000 bots on the same four CPUs, without TLS | Stalls |
|---|---|
| The demo, with 11,000 roots | 1,377, 1,345 and 1,335 ms |
| The festival's world, with 60,000 objects and the demo's bots | 1,599, 2,018 and 1,946 ms |

## A site

In the simulator, the loss of the leader's site first took 3.3 s, although the election ended after 0.7 s.

| Cause | Change |
|---|---|
| The new leader waited 1 s for the lost nodes. | It waits 270 ms after most nodes have attached. A node in a longer call at that moment now loses its session. |
| Clients of the lost gateway waited 1.5 s for a stable log, and then 0.75 s more. | Neither applies after 0.9 s without any message. |

With both it takes 1.3 to 1.5 s. They were not measured separately.

A separate rule for placing the leader was rejected: the rule for slow leaders would move it back from a site whose majority is
farther away. Both now use one delay. The distance counts only after 3 s, because the voters measure it at different times.

## Moving from `up`

Clients knew only the two gateways of `up`. Advice at a gateway's shutdown would leave them without a standby, so
an undivided city now advises its clients of gateways on other hosts as soon as those exist.

## Latency with three sites

The simulator's `SitesTest` has round trips of 30 ms between sites A and B, 50 ms between B and C, and 80 ms between A and C.
Its figures include the wait for the next step, but no CPU time and no delay of the player's own link.

| Nodes and gateways | Leader | From an action to its result: mean; maximum | Longest wait at the loss |
|---|---|---|---|
| All at A, or all at B | There | 63 ms; 89 ms | |
| All at C | C | 83 ms; 107 ms | |
| At every site | B | 79 to 93 ms; 151 ms | |
| After the loss of A | B | 84 ms; 160 ms | 0.7 s |
| After the loss of B | A | 118 ms; 213 ms | 1.5 s |
| After the loss of C | B | 64 ms; 115 ms | 0.2 s |
