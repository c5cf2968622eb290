# A bag's return took a bystander's goods

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** Units, cash or an item that a later holder had stored went to the victim. A regression of c92e9cb.
- **Cause:** That commit compared net sums by name. They ignored holders and fields, counted an emptied stack's deletion as a unit, and missed a pouch's contents.
- **Fix:** Goods that entered from outside cause a refusal again. Only moves, splits and merges inside the bag are exempt; a former content that passed goods on is checked like a present one.
- **Test:** `refilled_bag_takes_bystander_goods.js`, `merged_stack_hides_added_units.js` and `nested_bag_hides_added_item.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** It reopens a part of [the refusal of an unchanged bag](return-of-unchanged-bag-is-refused.md).
