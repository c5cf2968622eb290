# Loans kept a staff command from removing a member

**Found by** an independent model tester of the [barriers](../event-audiences-by-log-position.md).

**How it showed.** While handlers of a district 30 ms away kept borrowing a character, a `membership` command never applied.

**Cause.** A command that found its target lent after the barriers joined the queue of the loan, and then asked for new barriers.

**Fix.** It keeps its barriers, and applies when the loan returns, before the next one starts.

**Test.** `fixed/events/loans_starve_staff_membership.js`.
