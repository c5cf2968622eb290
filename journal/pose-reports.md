# Validating reported poses

**Problem.** A game with its own physics knows where its player is, and wants to say so. The server
must bound speed and collision, whatever the rate and timing of the reports.

| Option | Consequence |
|---|---|
| Accept a report within speed x time since the last one | Idle time is banked for one long jump. With a cap, any allowance per report is multiplied by sending faster. |
| A token bucket of distance | Sound, but it is new state that a handoff must carry or refill, and its burst is a step longer than the limit, which the checker would have to allow. |
| The report is a destination, and each step moves toward it by at most one step's length (kept) | No new state and no new limit: the budget is the step itself. Clipping, groups, vehicles, momentum and time dilation apply unchanged. |

A reachable report is adopted exactly, in the next step. In the simulator, 1,000 reports per second
after 10 s of standing still gave the same 8 m/s and 60 m/s as velocity moves.

The price: a client that runs at exactly the limit never makes up for a late report, so a game should
keep a few percent below it. The path between two reports is a straight line, which can cut a corner
and slide.

**Stale reports.** After a teleport the reports in flight name the old location, and the character
would walk there. A report in another instance, or more than 2 s of travel away, stops the character
instead.

**Handoffs.** A new owner knows only the last velocity, and would overshoot a final report. The first
plan saved a flag in the character. It turned out to be unnecessary: the gateway already repeats moves,
and repeating a report while the character has a velocity brings it back. Repeating it until the
character has arrived was rejected, because that would undo a short teleport of a standing player.
Relying on the repetition was wrong: it ends with the client. [motion-state.md](motion-state.md) replaces it.
