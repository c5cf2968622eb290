# The return of a large unchanged bag was refused

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A bag of 3,100 stacks got status 400.
- **Cause:** Its list of contents exceeded 15,000 bytes.
- **Fix:** If nothing stays with the holder, the command omits a list of that size.
- **Test:** `tests/system/reproductions/fixed/returns/return_of_large_bag_is_refused.js`.
- **Cost and limits:** Goods that enter such a bag between the plan and its application move too, as in a return by item.
