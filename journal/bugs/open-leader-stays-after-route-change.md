# A leader that becomes distant is not replaced while its connections stay open

- **Found by:** an independent model tester.
- **Symptom:** The round trip from the nodes and gateways to the leader rose from 0 to 300 ms. It stayed for 40 s, and an action took 650 ms instead of 45.
- **Cause:** `DistanceMeter` keeps the minimum round trip of a connection's whole lifetime, so that queueing does not count as distance.
- **Not attempted:** A minimum over recent samples would also count the steady queue of an overloaded leader, and so bring back the rotation under overload. A fix has to tell the two apart.
- **Test:** `tests/system/reproductions/open/replicas/leader_stays_after_route_change.js` is an expected failure.
