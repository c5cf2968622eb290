# Moves on a narrow link took 6 s

**Found by** a model developer in `slow_clients.toml` ([slow-reader-excuse.md](../slow-reader-excuse.md)). The `narrow` clients
receive about 11 kB/s on a link of 16 kB/s. In one of two new runs their move p99 was 6.4 s, and one client still lacked
a result and its final inventory after the drain, which violates P8 and P13.

| Symptom | Cause | Fix |
|---|---|---|
| The link stays full, and the latency grows by 0.5 s each second. | A large frame delays the next ones, which looks like loss, so the gateway offers a redundant connection. Its copies share the link. They ended only at 64 KiB of backlog, which is 8 s at half of that link. | The gateway withdraws the offer once every round trip for 0.5 s is 200 ms longer than before it. |
| A planned switch takes 3 s, and ends on the former gateway. | The first frame's fragment takes 0.5 s. The standby's answer was padded like the new connection's earlier messages, which are heartbeats, so it overtook the fragment and the client switched back. | Both client libraries ask for 8,000 bytes of padding until the welcome. |

The history has no record of a redundant connection, so the first cause is inferred from the bytes. A loss of 2% provokes it.

| Move p99 of the narrow clients, ms | Before | After |
|---|---|---|
| With 2% loss | 8,177 | 1,086 |
| 40 such clients, without loss | 2,224 and 2,012 | 1,542 |

**Tests.** `RedundancyTest.EndsWhenTheCopiesSaturateTheLink` and `FailoverTest.StaysWhileTheFirstFrameArrivesOnASlowLink`
fail without the fixes. `slow_gateway_test.js` checks the TypeScript client's padding.

**A wrong guess:** I expected the window's minimum of 20,000 bytes. These clients never fill it on their own.

**Cost.** A link with a delay spike of 0.5 s loses its redundancy for 30 s. A first frame that is 260 ms late costs 8 kB
for each probe of the standby. Clients of 0.3.0 still switch back.

**Unchanged.** The window shrinks only once it has filled. So a client that suddenly reads 2,000 B/s first gets 64 KiB,
which is 33 s of backlog.
