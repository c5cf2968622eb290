# Three silent gateways delayed input by up to 9 s

- **Found by** a [model review of the redesign](../redesign-review.md), and reproduced by an independent model tester of limits.
- **Symptom.** Three adjacent gateways of eight became silent together. Some players waited 8.0 to 9.4 s.
- **Cause.** A client that had lost both connections dialled one further gateway after 2 to 3.5 s. If that one was silent too, the
  next dial followed after at least as long again. That backoff is meant for an outage of the log.
- **Fix.** Gateways without the log still send heartbeats. So if both have sent nothing at all for 2 s, the client dials up to four others
  at intervals of 0.4 s, and keeps the earlier dials open. The first to answer becomes the trial candidate. The C library wraps the C++ one.
- **Rejected.** A short timeout for the one candidate would never admit a gateway whose handshake takes longer, as at a round trip of 200 ms.
- **Tests.** `GatewayControlTest.FailureOfAdjacentGatewaysDelaysNoMoveByFiveSeconds` for C++, and
  `fixed/sessions/three_silent_gateways_delay_input.js` for TypeScript.
- **Cost.** An outage of a client's own link, or a stall of all gateways, of over 2 s causes up to four dials of each client.
- **A later failure.** The script waited 9.1 s once, at a load of 4 per CPU. Probably the third gateway had gaps of 300 ms, reported no stable
  log, and so [failed its trial](distant-standby-prevents-switch.md#a-third-gateway-far-from-the-leader); that run was not traced. With that fix,
  and with eight faults per run again instead of two, eight concurrent runs on four CPUs waited at most 2.9 s.
