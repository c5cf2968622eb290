# A handler with two loans never finished on slow links

**Found by** independent model testers, of the core and of the client record. At a round trip of 200 ms, or with syncs of 0.6 s,
an action on two distant objects ended as `unavailable`, and a timer never completed.

**Cause.** A request kept its objects for 1 s after each arrival, so the first loan returned before the second arrived.

**Fix.** That time doubles whenever the request proceeds after its expiry, up to 32 s. An outage is one wait, so it doubles it
only once.

**Tests.** `ScriptsTest.HandlerWithTwoLoansFinishesOnVerySlowLinks`.
