# `drain` called one of two equally named nodes the last

- **Found by** an independent model tester who followed the manual.
- **Symptom.** Two machines from one image had one host name. `drain` said that the node was the last serving one.
- **Cause.** A drain selects every node with the name, so none was left as a successor.
- **Fix.** The refusal says so, and names the remedy. Refusing a second node with the name was rejected: a restarted
  node may attach before the leader has noticed the end of its former connection.
- **Tests.** `AdministrationTest.RefusalOfADrainSaysThatAllNodesShareTheName`.
- **Not changed.** The console still takes a node with the same name for the failed one's restart.
