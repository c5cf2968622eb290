# One failed getToken call ended the session later

**Found by** an independent model tester of the clients, during a rotation of the token secret.

**Cause.** The TypeScript client renews a token once until a gateway accepts it. A failed call counted as that renewal.

**Fix.** A failed call leaves the next rejection its own renewal. The C++ client's callback can't fail; it is polled until
it has a token.

**Test.** `tests/system/reproductions/fixed/clients/failed_token_request_ends_later_session.js`.

**Cost.** A `getToken` that keeps failing is called at each redial of the standby.
