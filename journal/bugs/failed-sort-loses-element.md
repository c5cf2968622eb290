# A failed table.sort lost an element

**Found by** an independent model tester who followed other testers' leads. A comparator raised an error inside `pcall`, and the list then had one
element twice.

**Cause.** Every second pass of the merge sort wrote into the list itself.

**Fix.** It sorts a copy, and writes the list at the end.

**Tests.** `fixed/handlers/failed_sort_loses_element`.
