# A removal from the allowlist left the character online

- **Found by** an independent model tester of clients and gateways.
- **Symptom.** The session ended, but the character stayed visible for 46 s, and carried another player for 40 m.
- **Cause.** Only the gateway enforces the allowlist, since only it knows whether the token is privileged. It closed the
  connection, and sent no logout.
- **Fix.** It forwards the logout once. The input timeout covers a lost one.
- **Tests.** `fixed/allowlist_removal_leaves_character_online.js`.
- **Cost.** None.
- **Still open.** A failover loses that logout, since the session has ended and repeats nothing
  (`open/single_logout_is_lost_in_failover.js`). Keeping the session open until the logout is saved would keep a denied
  player connected.
