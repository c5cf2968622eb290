# An inspection waited for a district 500 m away

**Found by** an independent model tester of the fixes to views, as a regression of [an earlier fix](inspection-refused-after-teleport.md).

**Cause.** The refusal of an unknown holder waited while any shard of the view was stalled.

**Fix.** It waits only for a shard that can have a root in the interaction radius: within 256 m plus that radius.

**Test.** `tests/system/reproductions/fixed/views/inspection_waits_for_distant_district.js`.
