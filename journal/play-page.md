# The play page

## Problem
The live map shows that a takeover works, but a newcomer could not try it, and the author of a world
had no client to test a script with.

## Who may get a token
The launcher holds the token secret and the child processes, so it serves the page. A loopback listen
address alone is not enough:
- Another site can post to a loopback port, or rebind its name to it. `Host` and `Origin` are checked.
- A reverse proxy can publish a loopback map, and a guest token is valid at every gateway. So all
  gateways must be on loopback too.
- Guests' accounts have the prefix `guest:`, so the page can't log in as a real player.

## Building
Committing the bundle would have kept npm out of the build, at the price of a generated file that
changes with every schema. It is built instead, and embedded like the map. A first build spends about
15 s in `npm ci`.

## Drawing any world
Worlds define buildings and zones, but no roads, and bare boxes on a plain ground don't look like a
city. Roads are drawn where the buildings' projections onto an axis leave a gap of 9 m. That finds
the demo's street grid and the starter's crossing without any new world setting. A city without a
grid gets pavement around its buildings and no roads. Buildings lean away from the camera, which
shows their height for the cost of one or two walls each.

The demo city had kept its whole old town free of buildings, 270 m around the spawn point, and its
cars crossed the blocks diagonally. It now has lots there, cars that follow lanes for about an hour,
and a corner with a shop, a gate and parked cars.

## What the first screenshot showed
- Bots sell to the corner shop, and their items sorted ahead of its stock, so the key for a coffee
  could buy an $88 book. Stacks now come first.
- Cars showed through the panels, and at 22 pixels per metre only one side of the street was visible.

## Showing the stall
The gap between the character's frames shows nothing while it stands still. The page instead sends
refused actions back to back, each of which the owner must save. On a loaded 32-core machine the
longest wait across a kill was 109 ms, against 61 ms just before it (one run).

## Outages
With every node down the page looked playable, and five clicks on Buy were charged a minute later.

| Signal of an outage | Why not |
|---|---|
| No active gateway, or `log_silence_ms` | Both are healthy when only the nodes are down. |
| No frame | A quiet street has none either. |
| The age of a pending action | It comes after the first purchase. |
| The age of a repeated move, four times a second (kept) | It passes through every role, and costs a movement row, not a transaction. |

The notice needs 1.5 s, which is three steps at the lowest clock rate. Clicks before it would still
queue, so the page also sends only one action at a time. A sent action can't be withdrawn, and the
notice says so.

## Offers
Y accepted the newest offer, so a second offer just before the key press changed what the player paid.
Y now accepts the oldest, and nothing can be accepted for 1 s after an offer has left the list.
