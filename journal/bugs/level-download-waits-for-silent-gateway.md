# A level download waited for a silent gateway

**Found by** an independent model tester of the clients. The session had switched gateways, and `downloadLevel` was still
pending after 60 s.

**Cause.** An attempt had no timeout, so only a reset connection led to the next one.

**Fix.** An attempt ends after 10 s without a byte. A limit on the whole attempt would fail large levels on slow links.

**Test.** `tests/system/reproductions/fixed/clients/level_download_waits_for_silent_gateway.js`.

**Cost.** None measured.
