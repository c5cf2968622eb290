# A restarted replica counted old takeovers again

**Found by** an independent model tester of the operator's tools.

**How it showed.** After 6 takeovers and a restart of the cluster, `log_failovers_total` rose from 0 to 8 instead
of 2, which satisfies `NimbaraFrequentFailovers`.

**Cause.** `EventHistory` also counted replayed records, as it did for `log_rejected_batches_total`.

**Fix.** A follower counts both only in records whose wall time is not before its process started. The leader
counts all, so a clock error hides no fault from the alerts, which take a shard's maximum. The totals of state
changes and handoffs have no alert, and still include the replay.

**Tests.** `shard/event_totals`.

**Cost.** None.
