# A replica whose address nobody could dial became a voter

**Found by** an independent model tester of the operator's tools, as a lead.

**Cause.** Raft also runs on the connections that a new replica dials, so nothing tested its `--address`. Nodes and gateways
then could not reach it when it led.

**Fix.** The connection of a replica without a membership waits for the address check, like that of a replaced process. Both
ends log the cause every 5 s.

**Test.** `ReplicaPeersTest.NewReplicaJoinsOnlyOnceItsAddressCanBeDialled`.

**Cost.** One more handshake per join.
