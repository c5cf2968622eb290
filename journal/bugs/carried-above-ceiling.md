# A carried player rose above the flight ceiling

- **Found by** an independent model tester of the game rules.
- **Cause.** Only the driver's climb was limited.
- **Fix.** Every member's is.
- **Tests.** `tests/system/reproductions/fixed/game_rules/carried_player_exceeds_flight_ceiling.js`.
- **Cost.** None.
