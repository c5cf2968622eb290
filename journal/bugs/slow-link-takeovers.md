# A large grant or definition caused takeovers of healthy nodes

**Found by** an independent model tester of the log, in two cases.

- With downlinks of 10 Mbit/s, the 6,000 objects of a killed node passed from node to node, with 2 takeovers per second.
- With 30 nodes and a definition of 7.3 MiB, a planned restart of the leader made input wait 9 to over 21 s.

**Cause.** Heartbeat replies queue behind a grant, and a node stopped its heartbeats after 8 without a reply. It sent none before
`Attached`, which always had the whole definition. So did the reset of its feed, where no node reads it.

**Fix.** A node that can't send heartbeats sends busy notices while the leader's bytes arrive, also those of an incomplete message.
Neither it nor a `ShardLink` takes such a connection for silent. The leader likewise counts the bytes of a node's incomplete
record. The progress timeout still replaces one node on a slow link, but does not run while [all nodes](two-slow-downlinks.md) are receiving. A resumed session names
its definition's version, and nodes get no definition in the feed. A new session always gets the definition, because
a restore can give a version number other contents.

**Failed attempt.** The first version kept one node on a slow link for too long, which an independent model tester of this change found.
Each late reply restarted its heartbeats and steps, and each of its rejoins lengthened its timeout, so a simulated player waited 5.3 s.
After a reply that is 0.5 s late, heartbeats now resume only when all are answered, 3 s without one end the session, and one node's own timeouts form no series.
The second version applied that limit only to owners of areas. The tester's slow node lost its area but still had its players, who waited 7.3 s.

**Not solved.** A node whose link drains the queue of about 1.3 MB within 3 s is kept, however large its grant is. The players in that grant
wait for their part of it. A slower node gets an area again after each takeover.

**Rejected.** Letting replies overtake the bulk bytes needs a second connection or fragmented messages, and a `Saved` that
overtakes a repeated message would make the node consume it twice.

**Tests.** The tests of slow links and definitions in `simulator/long_work_test.cpp`, and of receiving nodes in `coordinator/failure_test.cpp`.

**Cost.** A node whose downlink only trickles is replaced after 3 s instead of 0.7 s. Peer protocol 3 has `Attach.definition_version`.
