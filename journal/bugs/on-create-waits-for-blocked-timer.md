# An on_create that deleted its object waited for ever

**Found by** its author, reading the new rule that a deletion waits for the object's older calls. No release had it.

**Cause.** Those calls wait for `on_create`, so an added `on_create` and a waiting timer blocked each other.

**Fix.** `on_create` is exempt from that rule.

**Tests.** `WaitingHandlerTest.AddedOnCreateDeletesAnObjectWhoseTimerWaits`.
