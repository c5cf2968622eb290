# A page lacked a change that its handler had just read

**Found by** an independent model tester of the client record. A handler read `bid_count` as 73, and its query then found bid 60
as the last. Half of the answers were wrong while others bid.

**Cause.** A rerun read the present objects, but used the page of the first run.

**Fix.** An answer counts only for a run that has read the same values as the one that asked. A job that loses an answer
reserves its objects against younger writers ([design](../waiting-handlers.md)).

**Tests.** `HandlerConsistencyTest` and `fixed/handlers/page_older_than_read`.

**Cost.** A handler that reads a busy object before its query repeats that query, and delays the object's writers by about
a round trip per page.
