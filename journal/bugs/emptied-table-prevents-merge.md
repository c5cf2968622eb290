# A stack whose table was emptied no longer merged

**Found by** an independent model tester of scripts.

**Cause.** World files give `{}` as an empty table, and Lua as an empty list. Their bytes differ, so the value was saved although
it equalled the default.

**Fix.** `are_equal` compares containers by their elements.

**Tests.** `fixed/script_fields/emptied_table_prevents_merge`.

**Limit.** A stack that has already saved the empty list keeps it until the field's next assignment.
