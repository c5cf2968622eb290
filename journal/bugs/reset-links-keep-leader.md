# A leader whose links were reset again and again stayed

- **Found by** a directed test for an earlier observation of waits of 5 to 6 s after resets or a path MTU black hole.
- **Symptom.** With the gateways' and nodes' links to the leader reset every 150 or 400 ms, input waited for all 15 s of the fault.
  The followers' links were intact.
- **Cause.** Each new connection brought an `Attach` or a `Subscribe`, which counted as contact. No session lived long enough to get a partition.
- **Fix.** After four successive connections of one role have ended within 2 s each, only an older one counts as contact, or as presence in a
  probe. Followers apply the same rule, so processes that crash in a loop cause no transfer. The wait is now 1.9 s.
- **Failed attempt.** Counting concurrent connections took one kill of several new nodes for a series, which `FindsTheOnlyReplicaThatRestartedNodesReach` showed.
- **Not reproduced.** Resets of all the leader's links cost 0.2 to 0.5 s, since the followers elect another. A black hole above 1,400 or 2,500 bytes cost 1.7
  to 1.8 s, with or without the replicas' links. Its proxy drops whole reads, so it only approximates packets.
- **Test.** `fixed/replicas/faulty_leader_links_delay_input.js`; `--clients` failed before.
- **Cost.** None measured.
