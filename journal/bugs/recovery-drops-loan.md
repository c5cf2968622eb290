# A forced recovery drops the loan of a player that it left in two shards

- **Found by:** an independent model tester of the reconciliation.
- **Symptom:** A forced recovery loses a player's departure. A loan of that player then disappears with an item's only copy, and no recovery account gets it.
- **Cause:** Read, not confirmed. `MessageRouter::route_message` drops a returned loan that its target does not await. That is right for a lender that has lost the lend and still has the items, but not for an outdated or discarded copy of the root.
- **State:** Open, without an attempt. Sending every such loan to a recovery account would duplicate the items in the first case.
- **Tests:** `open/stale_root_drops_healthy_loan.js` and `open/discarded_lent_root_loses_items.js`.
