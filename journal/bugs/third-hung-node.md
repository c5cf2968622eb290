# The third spinning node was replaced after 8 s

**Found by** an independent model tester, as a regression of [the fix for long work](takeover-loops.md).

**Cause.** A thread that used a CPU counted as working, so spinning nodes lengthened each other's timeouts.

**Fix.** The thread that sends busy notices also reads jemalloc's counters of the stepping thread. If they are constant for
3 s and for 0.5 s of CPU time, it stops, and the node times out as a silent one. Work allocates for each object and message,
so it keeps its growing timeouts. The CPU time protects a starved node. With 1 s of it, a takeover took 5.2 s at a load of 6 per CPU.

**Rejected.** A counter in the project's own loops would miss Protobuf's, and a missed loop would bring endless takeovers back.

**Limit.** An endless loop that allocates can't be told from long work: it has the same samples as work that ends one step
after any timeout. Builds with a sanitizer have no jemalloc, and detect nothing.

No timeouts can fix that. Either some owner may spend over 5 s in one call, and a hang of that owner delays input by as long; or none may, and a
legal call of 6 s passes from node to node for good, which `ActionAboveTheBusyTimeoutFinishesOnALaterOwner` forbids. A lasting outage is the worse
of the two. Ending the series when a successor has saved other players' actions does not separate the cases, since it saves them before the resent
long action too. A fingerprint of the call would not either, because three hangs of one bug have the same.
`LongWorkTest.KnownDefectThirdNodeInAnAllocatingLoopExceedsFiveSeconds` shows the wait.

**Tests.** `reproductions/fixed/nodes/third_hung_node_exceeds_5_s.js`, `net/spin_detector`.

**Cost.** None on the stepping thread.
