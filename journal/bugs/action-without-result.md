# An action that the writer refused never got a result

**Found by** an independent model tester of the core. A handler coupled 300 new props to a borrowed
object. Neither that action nor the player's later ones got a result.

**Cause.** The writer adds operations after the rule, here the deferred links. They took the transaction past
2 MiB, and the rollback also undid the recorded result. The node dropped the action, and the gateway resent it.

**Fix.** After any finished action, built-in or scripted, the node checks that its sequence is recorded.
If not, a transaction of its own records `RESULT_LIMIT_EXCEEDED`.

**Test.** `tests/system/reproductions/fixed/game_rules/oversized_transaction_has_no_result.js`. **Cost:** one lookup per action.
