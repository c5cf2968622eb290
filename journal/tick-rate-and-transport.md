# A faster tick, direct TLS records and UDP

## Problem

Release 0.6.0 had an observer p99 of 68 ms at the festival, against a limit of 52. Its gateways took 58 to 80% of the servers' CPU time: 73 µs per client and slot
in a plaza of 2,000, of which sockets and encryption were 28. Three changes outside the view code promised a gain. **None is adopted:** the tick stays at 20 Hz, and frames stay on WebSocket with OpenSSL.

## Method

All runs used patched builds of 82638e3d or a prototype, which are not in the repository. The machine had 16 shared EPYC vCPUs, 10 for servers and 6 for bots, with TLS over loopback.
The *short festival* lasts 16 s, has no faults, and starts with the crowd in the plaza. Six unchanged runs spread by ±5% in CPU time and ±1 ms in p99, so smaller differences prove nothing.
CPU time is in µs per player-second, and each cell lists its runs.

## 25 Hz

An input waits for its step for up to one slot. At 20 Hz the p99 is therefore 55 ms only if the rest of the path takes about 5 ms. The input margin and the commit alone took 4.8 ms before a round started.

The *latency set* was five workers on one mirror, near rows before tile updates, an immediate wake-up of the feed, preparation just before each frame, and direct records.

| Load | Variant | Steal | Observer p99, ms | CPU time |
|---|---|---|---|---|
| Short festival | Unchanged, six runs | | 59.4 to 61.4 | Gateways: 1,140 to 1,249 |
| | Latency set | | 56.8, 57.1 | Gateways: 1,340, 1,246 |
| | 25 Hz alone | 7 to 12% in the third run | **49.7, 49.3**, 75.0 | Gateways: 1,325, 1,305; 9% more for all servers |
| Festival with faults | Unchanged | 1.9% | 67.4 | Servers: 2,198 |
| | Latency set, [rules for late steps](late-steps.md), further threads allowed | 6.8% | 157 | Servers: 2,617 |
| | The same with one mirror per gateway, and PGO | 4.1% | 63.6 | Servers: 2,457 |
| | The same at 25 Hz | 0.8%, 1.0% | **52.1, 50.3** | Servers: 2,543, 2,659 |

The figures with faults omit the killed processes' CPU time. 25 Hz met the goal of 55 ms, for 16 to 21% more CPU time together with the other changes. But the goal assumes 20 Hz,
and a faster tick shortens no stage of the path. A city that prefers latency to CPU time can set `tick_hz`.

## Direct TLS records

After OpenSSL's handshake, the patch protected TLS 1.3 records itself, with EVP's AES-GCM. That bypasses `SSL_write` and `SSL_read`, which add 8 µs per client and slot.

| Short festival | Gateways' CPU time | Observer p99, ms |
|---|---|---|
| OpenSSL's records, six runs | 1,140 to 1,249 | 59.4 to 61.4 |
| Direct records | 1,123, 1,094, 1,084: **8 to 10% less** | 62.8, 72.5, 111 |

Two of those runs had a commit p99 of 8 and 26 ms, and the third an untraced stall of 100 ms, so their latency says nothing about the records.
The patch lacked key updates, alerts and other ciphers. A complete record layer would be security-critical code on a public port, which the gain does not justify. Kernel TLS was not tried, because the kernel lacked it.

## UDP and QUIC

A prototype sent one frame and read one input per client and slot, for 1,000 clients. The table has the server's µs per client and slot, as medians of three runs. The mix has three small frames per large one.

| Transport | 750 B | 4,000 B | Mix, per player-second |
|---|---|---|---|
| **TCP, OpenSSL's TLS 1.3 (kept)** | 22.0 | 23.7 | 449 |
| TCP, direct records | 14.0 | 16.6 | 293 |
| The same with io_uring: multishot receives and batched sends | 13.4 | 15.6 | 279 |
| UDP with `sendmmsg`, GSO, EVP and piggybacked acknowledgements | 9.5 | 18.7 | 236 |
| The same without GSO | 9.7 | 27.9 | 285 |
| UDP, OpenSSL's DTLS 1.2 | 15.7 | 24.3 | 357 |
| QUIC: ngtcp2 0.12, GnuTLS, AES-128 | 21.1 | 32.8 | 481 |

The UDP variants have no retransmission or congestion control, so their figures are lower bounds. Datagrams save 57 µs over direct records, which is 3% of the servers' total, and QUIC saves nothing.
io_uring saves 14 µs, and was not tried in the product. The prototype ran without packet loss, so it says nothing about [latency on lossy links](real-packet-loss.md).
