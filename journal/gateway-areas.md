# Gateways by area inside a shard

## Problem

Clients chose their gateway at random, so each gateway mirrored most of its shard. Six drew four times
the log's bytes, and mirroring took up to 45% of a gateway's main thread.

## Options

| Option | Consequence |
|---|---|
| Give tiles to the district planner (reasoned about) | It keeps two gateways per unit, so the feed stays above twice the log, and it knows no adjacency. |
| A k-d tree with one leaf per gateway (reasoned about) | Cuts a plaza by position, so its walkers keep changing gateways. |
| **Equal ranges of (Hilbert tile, hash of the character)** | One number per gateway. A crowded tile is split by hash, and its players never move. A new division moves many clients. |

The planner judges the reported tiles under the current ranges, not the gateways' actual sessions, so
clients that lag or flee a slow gateway cause no new division. Two gateways keep the hash: each must be
ready to serve everybody, and areas would add half the city's snapshots to a failover.

## Measurement

The festival's peak on six gateways, one 18 s run each on a shared machine. Bytes are from the gateways'
sockets, and hold; the CPU figures are hints.

| | Feed, MB/s | Each gateway's CPU | Switches | View completeness |
|---|---|---|---|---|
| Random | 7.3-8.1 | 32-39% | 0 | 0.99994 |
| Areas | 4.2-4.3 | 17-26% | 988 | 1 |

**The goal of 1.5 times the log is not shown.** The log has meanwhile shrunk from 2.9 to 0.67 bytes per
step, and the feed has not. Against the former encoding, about 3 MB/s, the ratios are 2.5 and 1.4.

In a cold start all players log in before there are areas, and nearly all then move once, within about 6 s.
A plaza of 2,000 made 1,200 to 1,400 switches at its start, so a single crowd is no longer divided.

## Bots offline in an overload

With 3,000 players, and servers and bots confined to six cores, 188 bots had no answering connection after
55 s. An older build with unadvertised gateways had none missing. Two other overloaded starts lacked 5 and
23, the latter without any ended session. A wrong guess: that redirects by the hash delayed their logins.
A city of one district now gives no advice until it has areas, and 128 were still missing.
[overload-loops.md](overload-loops.md) has the cause.
