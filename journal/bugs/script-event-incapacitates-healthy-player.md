# A script's event called on_incapacitation

**Found by** an independent model tester who tried other testers' leads. A script emitted its own event `damage` with
`health = 0`, and the handler burnt a healthy player's cash.

**Cause.** The node inferred incapacitations from the names and payloads of a transaction's events.

**Fix.** `change_health` records each incapacitation in the transaction, and a rollback removes it.

**Test.** `tests/system/reproductions/fixed/handlers/script_event_incapacitates_healthy_player.js`.

**Cost.** None.
