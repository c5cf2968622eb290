# Idle connections ended replicas with few file descriptors

**Found by** an independent model tester of stress. With a limit of 4,096 descriptors, 5,000 idle
connections made all three replicas exit with `Too many open files`.

**Cause.** The connection limits ignored `RLIMIT_NOFILE`, so nothing was left for files.

**Fix.** `net::Listener`, through which every role and HTTP server accepts, closes a socket whose
descriptor is among the highest 512, or the highest quarter of a small limit. Descriptors are allocated
lowest first, so this needs no count across listeners, and follows a limit that changes at run time.

**Test.** `ListenerTest.AcceptedConnectionsLeaveDescriptorsForFiles`.

**Cost.** One `getrlimit` per batch of accepts. While the limit is reached, legitimate new connections
are closed too; established ones and dials are unaffected.
