# The libraries renewed tokens too seldom, or waited without end

- **Found by** an independent model tester of the clients.
- **Symptom.** A C session whose `get_token` had no token never ended. A TypeScript session ended although the login
  service had the new secret after 28 s. A rejected standby never asked again.
- **Cause.** C++ checked the timeout only at a rejection. TypeScript took the rejection of a token from before the
  timeout as final. A standby's renewal was limited to one until an acceptance.
- **Fix.** C++ also checks it while it waits for a token. TypeScript gives up only on a token that it has requested
  after the timeout. A standby may renew every 5 s.
- **Tests.** `c_session_without_token_never_ends.js`, `rotation_ends_session_within_30_s.js`,
  `standby_renews_token_only_once.js`.
- **Cost.** A TypeScript session without a valid token ends one redial later. While gateways have different secrets,
  each client calls the login service every 5 s.
