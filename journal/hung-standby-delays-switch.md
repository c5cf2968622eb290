# A hung standby delays the switch to a third gateway

- **Found by** an independent model tester of the latest fixes. Release 0.3.0 has the bug too.
- **Symptom.** If the active gateway and the standby hang together, an action waits about 15 s.
- **Cause.** A pending probe has no timeout other than the connection's.
- **Open.** Two fixes were only reasoned about. A probe timeout that meets 5 s would also close a healthy standby during an outage of
  the client's own link, or while 8,000 bytes of padding cross a slow one. Dialling a third gateway beside the standby avoids the former,
  but adds a connection for each client when all gateways are overloaded, and needs load tests.
- **Test.** `open/hung_standby_delays_switch.js`.
