# A script test could not read a page above 8 KiB

**Found by** an independent model tester of scripts.

**Cause.** The bridge returned each result as the value of an action.

**Fix.** It sends a larger result as events, from which the test assembles it.

**Tests.** `fixed/script_tests/test_cannot_read_large_page`.

**Failed attempt.** Measuring a value with `pcall(nimbara.copy_table, ...)`: that limit ends the handler.
