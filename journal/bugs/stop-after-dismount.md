# The TypeScript client omitted a passenger's stop

- **Found by** an independent model tester of the game rules.
- **Cause.** It equalled the last move, which the momentum had replaced.
- **Fix.** The first move after a change of the parent is always sent.
- **Tests.** `tests/system/reproductions/fixed/clients/stop_after_dismount_is_not_sent.js`.
- **Cost.** A program that calls `move` in every frame ends the momentum at once.
