# A bag's return confused two victims' units

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** After a bag's return, a second victim's return took units from the first victim, or found no source.
- **Cause:** The trace assumed that the units that stay with the holder are the stack's last. The planner had selected them by their origin.
- **Fix:** `select_added_units` uses the planner's backward trace, and follows those origins forwards to get their indexes.
- **Test:** `tests/system/reproductions/fixed/bag_return_misattributes_other_victims_units.js`.
- **Cost and limits:** Two more traces for each stack that a bag's return splits.
