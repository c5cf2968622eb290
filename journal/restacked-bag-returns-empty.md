# A restacked bag returned empty

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief added 10 equal units to a bag's 10 and took 10 out. The bag returned empty, and the transfer counted as returned.
- **Cause:** In the queue order, the transferred units had left.
- **Fix:** Partial: the return is refused again, if a stack has lost transferred units after others joined it. Exchanging equal units was considered and not built: the added units may be a second victim's, whose return would then take from the first. A stack's return exchanges identities in its split entry, but a stack that moves whole in a bag has no such entry.
- **Test:** `tests/reproductions/fixed/restacked_bag_returns_empty.js`.
- **Cost and limits:** Staff must return such a bag by item: `open/return_of_restacked_bag_is_refused.js`.
