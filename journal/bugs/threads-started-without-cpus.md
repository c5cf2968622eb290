# A gateway started threads without free CPUs

**Found by** [overloaded runs](../overloaded-views.md#changes-of-the-thread-count), whose view completeness fell from 0.84 to 0.57.

**Cause.** The count of sessions started threads whatever their share of a CPU was, and each repeats the cost of a mirror.

**Fix.** No thread starts while a round waits longer for a CPU than it runs.

**Tests.** `ThreadCountPlannerTest.FurtherSessionsStartNoThreadWhileRoundsWaitForACpu`.
