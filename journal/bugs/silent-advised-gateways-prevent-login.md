# Silent advised gateways kept a client from logging in

**Found by** an independent model tester of the clients. With packets to four advised addresses dropped, 6 of 6 logins
timed out, although the configured gateway worked.

**Cause.** The TypeScript client prefers any advised address that it does not avoid. A pass over silent ones takes longer
than the avoidance of 10 to 15 s, so one was always available.

**Fix.** Without a connection, the configured addresses follow each pass over the advised ones. The C++ client is
unchanged: in the tester's 12 logins it always reached its configured address first.

**Test.** `tests/system/reproductions/fixed/clients/silent_advised_gateways_prevent_login.js`.

**Cost.** While every gateway is down, some dials go to configured addresses instead of advised ones.
