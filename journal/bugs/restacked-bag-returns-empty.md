# A restacked bag returned empty

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief added 10 equal units to a bag's 10 and took 10 out. The bag returned empty, and the transfer counted as returned.
- **Cause:** In the queue order, the transferred units had left.
- **Fix:** The added units replace the missing ones if only the receiver has changed the stack, none of the units has been in another transfer, and the missing ones were neither repaid nor destroyed. Otherwise the return is refused.
- **Rejected, not built:** Exchanging any equal units: the added units may be a second victim's, whose return would then take from the first. A stack's return exchanges identities in its split entry, but a stack that moves whole in a bag has no such entry. Taking units from the back of a stack in a bag changes the traces of all units in bags.
- **Test:** `restacked_bag_returns_empty.js` and `return_of_restacked_bag_is_refused.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** Two more traces for each refilled stack. Staff must return the other bags by item: `tests/system/reproductions/open/return_of_bag_with_transferred_units_is_refused.js`.
