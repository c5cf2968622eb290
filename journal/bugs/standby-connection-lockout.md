# A banned account could hold every connection of a gateway

**Found by** an independent model tester of limits and guards: 10,000 standbys with an expired token
and an invented proof stayed open, and no other player could log in.

**Cause.** A standby's proof was checked only at its activation, and no account had a limit.

**Fix.** An expired token needs a proof with a valid HMAC ([resumed-session-rights.md](resumed-session-rights.md)).
That alone would still admit the real proof of an ended session, so an account also has at most 8
connections to a gateway. The one of the oldest login is closed, not the new one: a client whose lost
connections are still open must get through, and an old proof must not displace a later login.
Comparing each standby with the log would double the gateways' subscriptions to characters.

**Tests.** `SessionProofTest.RefusesAnExpiredTokenWithAnyAlteredField` and
`EndedSessionHoldsFewConnectionsAndDisplacesNoLaterOne`. **Cost:** the new limit.
