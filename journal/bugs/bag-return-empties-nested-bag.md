# A bag's return emptied another victim's bag

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief merged two stolen bags' units in the inner bag, which then returned empty.
- **Cause:** The outer bag's return split the remainder into the thief's inventory.
- **Fix:** The remainder stays in the bag that held the stack, if that bag stays.
- **Test:** `tests/system/reproductions/fixed/bag_return_empties_other_victims_bag.js`.
- **Cost and limits:** None. `StaffTest.RestoreLeavesTheUnlistedContentsWithTheHolder` had expected the wrong holder.
