# An abandoned login replaced its client's session

- **Found by** an independent model tester of the clients.
- **Symptom.** A gateway that resumed after a pause ended up to 8 of 40 sessions on the other gateway.
- **Cause.** The gateway took a message that it had just read as proof of a waiting client, though it had waited in the
  socket. It then repeated the login with the epoch of the client's new session.
- **Fix.** A login names the epoch of a running session only after the client has acknowledged a message that was sent
  after the gateway saw that epoch. Kernel receive times would cover a pause, but not a stalled link. The client
  libraries acknowledge a heartbeat before the welcome at once.
- **Tests.** `SessionSurvivalTest.DelayedMessagesOfAnAbandonedLoginReplaceNoSession`.
- **Cost.** A login that replaces a session waits for a heartbeat (100 ms at most) and a round trip; with a client of
  0.3.0 for up to 500 ms more. A client that never sends `received_byte_count` replaces none.
