# A link without a leader closed its working connections

- **Found by** an independent model tester of the fixes to the log.
- **Symptom.** While new dials failed, as in a DNS outage, 3 s without a leader disconnected a gateway from
  the next leader too.
- **Cause.** The [redial](replaced-process-keeps-gateway.md) closed each connection first.
- **Fix.** `LogLink` closes the established connection only once the redial has answered.
- **Test.** `fixed/replicas/leaderless_link_drops_connections.js`, which failed before.
- **Cost.** Up to two connections per replica during a redial.
