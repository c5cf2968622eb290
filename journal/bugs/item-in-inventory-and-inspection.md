# An item is in both the inventory and the inspection

- **Found by:** an independent model tester.
- **Symptom:** After a `take` at a district border, or during a gateway switch, a client shows the item twice for one round trip.
- **Cause:** The gateway sends the inventory while it lacks the holder's contents, and the client keeps the former ones.
- **Fix:** The clients hide inspected items that the inventory has. They keep them, since an item that returns unchanged is not sent again.
  Units of a stack have no identity, so an inspection that is older than the inventory is also marked incomplete.
  In the other direction, an inspection's changes wait while a result waits for the inventory.
  Holding the result back for the inspection was rejected: it would wait for a stopped district.
- **Test:** `tests/system/reproductions/fixed/views/border_take_shows_item_twice.js`, `tests/system/reproductions/fixed/views/switch_shows_item_twice.js`.
- **Cost and limits:** A client compares both lists at each change of either. An incomplete inspection can show a stack's former quantity.
