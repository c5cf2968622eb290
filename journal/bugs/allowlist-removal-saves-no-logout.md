# A removal from the allowlist left the character online

- **Found by** an independent model tester of clients and gateways.
- **Symptom.** The session ended, but the character stayed visible for 46 s, and carried another player for 40 m.
- **Cause.** Only the gateway enforces the allowlist, since only it knows whether the token is privileged. It closed the
  connection, and sent no logout.
- **Fix.** It forwards the logout once. The input timeout covers a lost one.
- **Tests.** `fixed/console/allowlist_removal_leaves_character_online.js`.
- **Cost.** None.
- **A failover lost that logout**, since the ended session repeated nothing. Keeping the session open would keep a denied
  player connected, so `PendingLogouts` repeats it, and a client's immediate logout too, until the mirror shows another login epoch.
  That costs a subscription to the character, for at most 60 s. Test: `fixed/sessions/single_logout_is_lost_in_failover.js`.
