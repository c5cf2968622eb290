# A twice stolen bag leaves goods with the thief

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A bag's receiver added goods and lost the bag to a thief. The older transfer's return left those goods with the thief, and the later one's was refused.
- **Cause:** Added goods stay with the present holder, and the second trace follows only the bag.
- **Fix:** None. Refusing the older return contradicts `fixed/returns_agree_with_model.js --bags`: in four of its six rounds the receiver adds goods and passes the bag on, and the return must succeed. The history can't tell that gift from a theft. A fix has to trace a bag's contents separately from the bag.
- **Failed attempt:** The goods that the first return had removed became the sources of the second. A bag's transfer has a `lost_count` of 1, so the return moved the cash and 1 of 5 units. The counts of lost and returned goods would have to be kept for each content.
- **Test:** `tests/system/reproductions/open/twice_stolen_bag_leaves_goods_with_thief.js`.
- **Cost and limits:** The first return's detail lists the goods that stayed. Staff can return them by item or amount, or return the later transfer first.
