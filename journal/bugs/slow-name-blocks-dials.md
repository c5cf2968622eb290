# One slow host name blocked every dial

**Found by** an independent model tester of the client libraries. When the DNS queries for one of two gateways got
no answer, a C client could not redial the healthy one, and its session expired. `nimbara_destroy_client` blocked
for 9 s. Servers dial with the same code.

**Cause.** Asio runs all lookups of an event loop on one thread, which the loop's destructor joins. Cancelling a
lookup does not interrupt `getaddrinfo`.

**Fix.** `net/host_resolver.cpp` gives each lookup a detached thread. Dials of one name share a pending lookup, so
a loop has at most one thread per name, however fast it redials. A pool of fixed size would only raise the number of
slow names that block it.

**Test.** `HostResolverTest`, which wraps `getaddrinfo`. **Cost:** one thread creation per lookup; none for an IP address.
