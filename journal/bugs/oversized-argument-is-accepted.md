# A player's argument above 8 KiB reached the handler

**Found by** an independent model tester who followed other testers' leads.

**Cause.** `is_acceptable` tested the depth, but not the size.

**Fix.** It tests both, so the action is `malformed`, as the manual says.

**Tests.** `fixed/handlers/oversized_argument_is_accepted`.
