# A character with a large coupled group could not be logged out or banned

**Found by** an independent model tester of the core.

**How it showed.** With 280 coupled props of 8,000 public bytes each, a ban got `LIMIT_EXCEEDED`.

**Cause.** `remove_couplings` cleared each child's `parent`, which saves its whole public section, in one
transaction of at most 2 MiB. Freezing, respawning and deleting use it too.

**Fix.** Past 512 KiB it removes only the links, which alone decide the rules. The partition then clears each
remaining `parent` in a transaction of its own. It also does so at adoption, in case the former owner failed in
between. A higher limit was rejected: a group may have 32 MiB, and a record 16 MiB.

**Tests.** `KickDetachesChildrenOfAnyTotalSize` and `NextOwnerClearsAParentWithoutALink` in `simulation/roleplay`, and
`reproductions/fixed/sessions/large_group_blocks_logout.js`.

**Cost.** One more parse of the public section per changed or adopted root. Clients can briefly see the former
`parent` of such a child, since the transactions span several batches.
