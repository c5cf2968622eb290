# An action preceded a waiting `on_create`

- **Found by** an independent model tester.
- **Symptom.** While `on_create` waited for an object of another district, the player's action was confirmed, and the
  handler then overwrote its change.
- **Cause.** An action waited only for scripts that the node had yet to load.
- **Fix.** Every action waits for its actor's first `on_create`.
- **Test.** `DueHandlerTest.ActionWaitsForTheActorsOnCreate`.
- **Cost.** While that district is down, the player's actions end with `RESULT_UNAVAILABLE`.
