# Clients had outdated balances after a leader's loss under overload (not reproduced)

- **Found by** run 5 of [the tests with 10,000 players](../ten-thousand-players.md), in 1,954 clients.
- **Suspected cause.** The feeds of their gateways were still paused when the run ended, so their state was only late.
- **Directed test.** `OverloadedFeedTest.PrivateStatesConvergeAfterALeaderLossUnderOverload` pauses feeds, cuts the
  leader's power in the meantime, and compares every client with the log after a drain. Seeds 1 to 20 pass with each of
  its shard counts.
- **Not shown.** It is a small simulated city. The run with 10,000 players was not repeated.
