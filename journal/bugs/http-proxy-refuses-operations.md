# Behind a plain HTTP proxy, the console's operations got status 403

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a proxy at `http://console.test` that replaces `Host`, every operation of the pages was
refused.

**Cause.** If `Origin` and `Host` differ, the server relied on `Sec-Fetch-Site`, which browsers send only to HTTPS
and loopback origins.

**Fix.** Without that header, a request with `Authorization: Bearer` passes. A page of another origin can send it
only after a preflight request, which the server refuses. Other schemes don't pass, because a browser adds cached
Basic credentials by itself.

**Tests.** `AcceptsPostWithBearerTokenBehindAPlainProxy` in `http/http_server`.

**Cost.** None.
