# A takeover on slow links made input wait up to 30 s

- **Found by** the model that [bounded the waits under overload](../overload-control.md), and reproduced by an independent model tester of limits.
- **Symptom.** Two successors at 120 kB/s shared 2 MB of objects. The player waited 30.6 s, with 5 session timeouts.
- **Cause.** The leader limited only its own queue. The buffers of the kernels and the network took the whole grant, so inputs and heartbeat
  replies waited behind 8 s of it. When one successor had finished, the other timed out, and its objects were sent again.
- **Fix.** The node confirms grants, and `GrantWindow` keeps in transit what the node has received in 250 ms plus a round trip. A slow node
  then answers in time, so the leader replaces it by a rule of its own: after 2 s of waiting grants, and only if another node has not been
  as slow within a minute.
- **Rejected.** `TCP_NOTSENT_LOWAT` bounds only the sender's kernel. A fixed window is either too large for 120 kB/s or too small for a
  round trip of 200 ms.
- **Tests.** `LongWorkTest.InputsDoNotWaitBehindTheGrantsOfTwoSlowSuccessors`.
- **Still open.** The tester's script now waits 3.9 to 4.6 s, but 4 of 8 runs on busy CPUs waited 5.1 to 9.0 s. Its successors have just joined, and
  by the code a player overtakes only the groups of its own record, so it waits behind their earlier handoffs. With three times the objects it waits over 10 s in
  8 of 8 runs: `open/stress/takeover_waits_behind_earlier_grants.js`, which replaces that script. Overtaking across records needs `Attach` to report each
  early group with its grant index, or a new leader would send it twice. That was not built.
- **Cost.** One receipt for each 16 KiB or more of grants. A grant above 128 KiB waits for a round trip after that part. An action on an
  object that has yet to arrive still waits for it. Peer protocol 5 has `grant_receipt`.

## Regression: slow nodes replaced each other

- **Found by** an independent model tester of the fix.
- **Symptom.** Two of four nodes received 800 kB/s. After a third failed, there were 28 takeovers in 35 s, and players waited 33 s.
- **Cause.** The successor's choice ignored the slow links, and a replaced node rejoined as the lightest. A node was also replaced shortly
  before its grant ended, and one that had got no grant counted as fast.
- **Fix.** A takeover prefers nodes without a slow link. A node is replaced only if the rest of its grant would take 2.5 s, and only
  while at most two nodes have had a slow link within a minute.
- **Tests.** `fixed/nodes/two_slow_nodes_exchange_takeovers.js`, `LongWorkTest.SlowLinksOfAllNodesCauseAtMostTwoReplacements`.
- **Still open.** That script waited 3.8 s in one run, but 6.1 to 7.3 s in three runs on saturated CPUs, which had no takeover of a running node.
  Those were not traced. It therefore tests the end of the loop, and not the 5 s, which remain a known issue on slow links.
- **Cost.** From the third slow link on, a node receives its whole grant, however long that takes.
