# A reload that waited for a leader delayed restarts

**Found by** an independent model tester of the operator's tools.

**How it showed.** Replicas that crashed while `up` applied a saved file were restarted after 6 s instead of 1 s.

**Cause.** The watcher's requests blocked the supervisor's thread for 3 s each.

**Fix.** The watcher polls on another thread while the supervisor continues. The restart follows after 1.1 s.

**Tests.** `UpNoticesACrashWhileAnUpdateWaitsForTheLog` in `process/world_commands`.

**Cost.** `up` starts ten short threads per second.
