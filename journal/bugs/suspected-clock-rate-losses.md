# Two low clock rates of runs on separate machines

Both were seen by the model that measured those runs, and got a directed test in `simulator/clock_rate_test.cpp`. Both tests pass without a change.

| Observation | Test | Result |
|---|---|---|
| [A clock rate of 0.984 at a district's corner](../scaling-figures.md) | `PlayersAtADistrictsCornerLoseNoStepOnSeparateMachines`: 11 players cross all four districts for 100 s, with message delays of up to 8 ms | Not reproduced. Each covers the distance of a player who crosses no border, within one step. The test has no CPU load. |
| [Two takeovers after 289 ms of silence](../ten-thousand-players.md) | `ShortSilenceOfTwoNodesCostsOnlyItsOwnDuration` | The documented timeout is 270 ms, and the leader can't tell such a silence from a failure. It costs at most those two takeovers, no action waits 0.6 s, and the clock has its full rate a second later. A silence of 200 ms causes none. |
