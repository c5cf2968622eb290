# A full holder blocked a return

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** A thief with 4,096 stacks kept units that had merged into one of them.
- **Cause:** A message could only take an item that its sender held directly, so a split stack or the content of a bag needed a free slot in the root. The size limits refused the split too.
- **Fix:** The message of a return takes its item from any depth. A split uses any holder with a free slot, and is exempt from the size limits.
- **Test:** `tests/system/reproductions/fixed/returns/return_from_full_holder.js`, `StaffTest.RestoreNeedsNoFreeSlotInTheHolder`.
- **Cost and limits:** The new record field `SendMessage.allows_nested_items`. Stored logs lack it, and replay as before.
- **Filled bag:** A full holder that added an item to a stolen bag got `LIMIT_EXCEEDED`, because the item left the bag before the bag freed its slot. The move now sets `is_exchange`, as a trade does (`tests/system/reproductions/fixed/returns/full_holder_blocks_filled_bag_return.js`, `StaffTest.RestoreGivesTheSlotOfTheBagToOneUnlistedStack`). A return that would leave the holder with over 4,096 items is still refused.
