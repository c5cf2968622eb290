# A client with two stalled gateways did not try a third

- **Found by** two independent model testers. Release 0.3.0 has the bug too.
- **Symptom.** If the active gateway and the standby hung together, an action waited about 15 s. If both were cut off from the leader,
  it waited for the whole cut, and the session expired after 46 s.
- **Cause.** A standby was abandoned only for silence, and a gateway without a log still sends heartbeats.
- **Rejected.** A probe timeout that meets 5 s would also close a healthy standby during an outage of the client's own link, or while
  8,000 bytes of padding cross a slow one.
- **Fix.** After both have stalled for 2 s, the TypeScript and C++ clients dial the other gateways in turn. Only one with a stable log
  replaces the standby.
- **Tests.** `fixed/sessions/hung_standby_delays_switch.js` and `fixed/replicas/leader_cut_from_two_gateways_stalls_client.js`. The C++ client's path has none.
- **Cost.** In a long outage each client opens a short extra connection, at intervals that grow to 15 to 22 s. Not tested under load.
