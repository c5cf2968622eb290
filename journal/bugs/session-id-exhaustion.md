# A node ran out of ids

**Found by** an independent model reviewer, by reading. A session has 2^28 ids for objects, messages, loans and claims: 31 days at 100 per
second. Its node then refused all of them with `LIMIT_EXCEEDED` until a restart, and looked healthy.

**Cause.** Nothing ever ended a healthy session.

**Fix.** With 2^24 ids left, the node discards the session and resets its connection. That is the path of a crash, so no saved
state is lost. A drain would avoid the takeover, but a shard's only node has no successor to drain to.

**Test.** `LongWorkTest.NodeReplacesASessionBeforeItsIdsRunOut`, with a limit of 10 ids. No real process was run up to 2^28.

**Cost.** One takeover per 250 million ids.
