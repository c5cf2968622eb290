# A gateway's thread missed steps beside an idle one

- **Found by** a model review of the documented limits.
- **Symptom.** At its limit of threads, a gateway gave each an equal number of sessions. The thread with the costly ones missed steps.
- **Cause.** `ThreadAreas` knew only the sessions' keys.
- **Fix.** If a thread stays above 85% of a CPU and 1.1 times the mean for 5 s, the areas get equal shares of the CPU time. A thread's sessions
  count as equally costly, and the division repeats until no thread is saturated. Those areas stay until the gateway has needed under 70% of
  one CPU for a minute, or its number of threads changes.
- **Failed attempt.** Thresholds of 90% and 1.3 times the mean never applied: a saturated thread's share hides how much more it needs.
- **Rejected.** Always dividing by cost would move sessions with every change of the load, each with a first frame.
- **Test.** `UpdateRateTest.BusyThreadSharesItsSessionsWithAnIdleOne` replaces the expected failure. That one's 8 ms per message needed
  more than both CPUs together, since the "idle" thread's heartbeats took 74% of one, so no division could pass it. It now has 6.5 ms.
- **Cost.** None below saturation.
