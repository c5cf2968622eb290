# A second connection for lossy players

## Problem

At a round trip of 80 ms, 1% loss raised the observer p99 from about 160 to 277 ms: each loss stalls
the TCP stream for a round trip and a slot.

## Options

| Option | Consequence |
|---|---|
| Datagrams (modelled only) | Needs WebTransport in browsers, and frames that are not deltas on their predecessor. |
| Frames through the standby's gateway too (reasoned about) | Doubles the view work and the feed, and two gateways' deltas differ. |
| **The same bytes on a second connection to the same gateway** | One more send. Byte offsets already number the messages, so frames need no change. |

The gateway detects the loss, from the round trips that it [measures anyway](slow-gateways.md), so the
client libraries only follow an offer. It makes none on a round trip below 20 ms, or while it is
overloaded: a late message is then more likely a pause, which copies would worsen.

## Measurement

The festival's peak for 35 s, with the plaza's 400 players at 80 ms and 1% loss each way, on an idle
8-vCPU VM. Runs alternated, with seeds 201 to 203. The binaries differed only in the offer.

| | Lossy players' p99 from 15 s on, ms | Over the whole run | Plaza downlink, kB/s | Servers' cores |
|---|---|---|---|---|
| One connection | 250, 248, 245 | 252, 248, 246 | 27 | 2.12, 2.00, 1.89 |
| Two | 152, 146, 147 | 173, 170, 153 | 50 | 2.26, 2.08, 2.14 |

These pool all classes, so moves dominate. The worst action class over the whole run, with the seconds
before the offers, went from 262, 256 and 254 ms to 204, 244 and 205. Five of the six runs violated P23;
a repeat showed a defect of the views that b2c11d9 has fixed.

The loss is the bots' model, not the kernel's. It kept one order for all of a client's connections, and
now keeps one for each, in both rows. Its losses are independent, which is the best case: a Monte Carlo
model gives 191 to 237 ms if a quarter to a half of them hit both connections.
