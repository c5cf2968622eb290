# nimbara test ignored the eleventh error of a second

**Found by** an independent model tester of scripts.

**Cause.** It read the node's log, which has at most ten script errors per second.

**Fix.** The further ones have the level `trace`, which only the test's logger takes.

**Tests.** `fixed/script_tests/test_ignores_eleventh_error`.
