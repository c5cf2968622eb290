# A return took an item that had come back in a bag

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The owner got a ring back inside a bag and gave it away. A return took it from the buyer.
- **Cause:** The trace read only entries whose `item` was the ring.
- **Fix:** It also reads the transfers of the bags around it.
- **Test:** `tests/system/reproductions/fixed/returns/return_after_bag_came_back.js`.
- **Cost and limits:** Those entries count towards the trace's limit.
