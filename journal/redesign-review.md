# An attempt to break the redesigns of 0.5.0

Each redesign was read closely, and then run with its limits lowered, so that small cities reach the new code paths. The lowered limits were temporary edits.

## Writer threads

A gateway under ThreadSanitizer served 70 `wss://` clients for 55 s, on up to 5 threads with 3 writers each. 15 clients read slowly or paused. Each link replaced its key
every 20 kB, the certificate was reloaded every 3 s, and the run had 1 killed and 1 paused gateway. There was no report of a race. The checker counted two
lost connections, at the same times as with the code before the writers. They appear to be paused readers that saw the kill 6 s late, after the fault's window.

**A race in a spawned server failed no test.** ThreadSanitizer only prints a report, and sets the exit code at the end, which the tests ignore for a server that they stop. With one lock of
`PlayerStream` removed, the smoke scenario logged 7 reports and passed. With `halt_on_error=1` it fails in 2 s, so the tests of `tests/system/bench` set that option.
A removed lock around `decrypt` was not detected even then, probably because OpenSSL is not instrumented.

The other directories still lack the option. Their servers had two kinds of reports, both false: the console's `std::timed_mutex`, whose timed lock GCC 12 does not intercept,
and libprotobuf's lazy descriptors. The 170 tests of `bench` and `process` had none.

## [Moves between gateways](gateway-control-loops.md)

**A client could stay on a failed gateway for over 5 s.** The wait of up to 2 s beside an overloaded standby followed a timeout of up to 4 s. After one gap of 1.5 s, and with a
backlog of 500 ms, the switch took 5.5 s. That wait now ends 4 s after the last progress, and the switch takes 4.25 s. With every gateway overloaded, the longest input wait of 40 seeds
still has a median of 3.7 s and a maximum of 4.7 s.

In the simulator, one of 8 gateways then got each fault below, alone or 4 s after two others had 60 ms more delay. Each cell is one run of 24 s.

| Fault | Longest wait of a move, alone | Under contention | Its sessions at the end, under contention |
|---|---|---|---|
| Pause, power loss, or no link to the log | 0.4 s | 0.9 s | 0 of 46 |
| 1 s more delay | 0.4 s | 0.9 s | 0 |
| 150 ms more delay | 0.5 s | 0.7 s | 1 |
| A tenth of a CPU | 0.9 s | 1.3 s | 8 |
| 20% loss | 0.7 s | 0.9 s | 9 |
| Power loss together with both neighbors | 8.0 s | 9.4 s | 0 |

So the pacing delays no failover, but under contention a slow gateway keeps up to a fifth of its clients. [Their standbys were slow too](bugs/slow-standby-keeps-client-on-slow-gateway.md).
In the last row, some clients lose both connections. A gateway that is cut off just after it has found a new leader keeps its clients for up to 3.2 s.

## [The feed's copies](feed-overload.md) and [apply's slices](leader-at-full-size.md)

The simulator's apply takes no time and its cities are small, so its random runs hardly reach these limits.

| Lowered limit | Runs | Result |
|---|---|---|
| 1 entry per poll | 45 random seeds, and most scripted tests | No violation |
| Checkpoint slices of 4 objects, each checkpoint compared with a copy in one call | 45 seeds, and most scripted tests | 14,932 checkpoints were equal |
| A window of 16 or 64 copied objects | 45 seeds, and most scripted tests | No violation |
| All three, with 2 entries per poll and a partial update for each object | 150 seeds | No violation; 8,572 checkpoints were equal |

With 1 entry per poll, two scripted tests failed. The overloaded leader's input waited 7 s, which is why `ApplyPacer` scales its limit. `LostGrantStepTest` seemed to lose a step, but the log
had every step: the test had compared two objects between two entries of one commit.

## [Searches of a paged map](records-and-indexes.md)

1.8 million random operations on neighboring keys, with the bytes 0 and 255 around the 16-byte head, agreed with `std::map`. The pages equalled those of a map that had no lookups.

## Read only

Sealed placements, the count at a new cap, returns from wallets and failed archive writes were only read. A trim removes each file after its own copy is archived, so a failed write leaves it in place.
