# A refilled bag returned without its units

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief with equal units of its own took 6 of a bag's 10 out and put 6 back. The bag returned with 4, and the transfer counted as returned.
- **Cause:** `check_no_replaced_units` detected only a deposit that preceded a withdrawal, and only in a stack that was in the bag at the transfer.
- **Fix:** The return is refused if transferred units are missing, and any stack in the bag has gained equal ones, in either order. Units with other fields don't count.
- **Test:** `tests/system/reproductions/fixed/returns/refilled_bag_returns_without_units.js`.
- **Cost and limits:** Staff must return such a bag by item. The plan of a bag with added goods also reads the entries of its removed contents.
