# A logout during a gateway switch ended as expired

- **Found by:** the short audit on four shards, once: a requested logout ended with `REASON_EXPIRED`, 0.7 s after `delay:gateway`.
- **Cause:** Inferred from the code. The log does not say why a login ended. A gateway that sees the saved logout before the client's repeated request reports it as expired. The client libraries translate that; the protocol's page and the audit's client did not know it.
- **Fix:** The page states the rule. The audit accepts `REASON_EXPIRED` only if the client switched gateways after its request, and within 5 s of it.
- **Rejected:** Saving the cause with each logout, a change of the stored format that no client library needs.
- **Test:** None forces the race; the audit meets it by chance.
