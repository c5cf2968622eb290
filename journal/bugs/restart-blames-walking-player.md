# A restart of the servers recorded `too_fast` against a walking player

- **Found by** an independent model tester of the pages.
- **Symptom.** The history had the violation, and the play page's chat showed the event's JSON.
- **Cause.** The game walked on while no node took its reports, and the new owner could not tell that from a cheat.
- **Fix.** After an adoption or a stall of the partition, the refusals of a second's worth of moves are silent
  corrections. They count moves, because a client may reconnect much later. The page shows no such event.
- **Test.** `LevelMovementTest.ReportThatHasRunAheadDuringATakeoverIsNoViolation`.
- **A bug of the fix.** An independent model tester found that below a clock rate of 20% every step counted as a stall, so
  no violation was reported. Only an interval that exceeds the previous one counts now, as
  `LevelMovementTest.DilationExcusesNoViolation` shows.

**Incomplete at first,** as an independent model tester of the clients showed.

- A gateway's outage still blamed its players, because their partition stepped normally. A resumed session's first keep-alive now excuses
  the next second of moves (`fixed/game_rules/gateway_outage_blames_walking_player`). Excusing every pause of the reports was rejected: it
  would hide a cheat that waits before each jump.
- The reported clock rate is an average, so a game ran ahead at the start of a dilation, although no step was 250 ms longer than the previous
  one. The node now adds up that lead (`fixed/game_rules/dilation_blames_walking_player`).

A client that reconnects gets a second without `on_movement_violation`. Its reports are still refused.
A gateway that hangs and continues reports that in the same way, since a model tester of the fix showed that case
(`fixed/game_rules/gateway_pause_blames_walking_player`).
So does one that has found a new leader (`fixed/game_rules/leader_pause_blames_walking_player`).
At first each stall sent a further keep-alive for every session, which kept a client on a slow gateway in `GatewayControlTest`. Now only
sessions that report poses get one.

An independent model tester then stalled a gateway's link to the log, or all replicas, for 0.5 s. The connection survived, so nothing marked
a session. The gateway now also sends that keep-alive when its feed has had no update for 0.2 s or is silent, and again when that ends. The
first one is queued with the delayed moves, which an excuse after the stall would follow too late
(`fixed/game_rules/gateway_link_stall_blames_walking_player`). At a steady round trip of 320 ms the feed counted as silent before each
answer, so no violation was reported, as a model tester of that fix showed. Both limits now add the latest round trip
(`fixed/game_rules/distant_gateway_hides_violations`).

The excuse for a gateway's stall had a fault, which the same tester found: a client that stayed silent for over 2 s got it too, because the
gateway stopped recording its own calls for that session. A cheat could so avoid `on_movement_violation`. Every call now counts
(`fixed/game_rules/silent_client_hides_violation`).

## A stalled link to the node

An independent model tester stalled the log's messages to a node for 0.3 to 0.4 s, and an honest player got `too_fast` in 4 of 4 stalls. The node
kept stepping and the gateway kept getting updates, so neither noticed it. The node now excuses the moves that follow 150 ms without a message from
its leader, which is three heartbeats and less than the 250 ms that a report may be ahead. A client can't cause that silence.
Test: `fixed/game_rules/node_link_stall_blames_walking_player`.
