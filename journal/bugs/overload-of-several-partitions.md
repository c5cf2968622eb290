# The overload of a node with several partitions was never shed

- **Found by** an independent model tester that records clients' requests.
- **Symptom.** 300 players in three partitions of one node sent five times its capacity. No clock slowed, no action was refused, and a move waited 16 s.
- **Cause.** The node's `Inbox` and each partition have budgets of 25 ms. An action ran on its arrival, so the inbox's budget always ended first. The backlog
  grew in the inbox's FIFO queue, where no `ActionScheduler` saw it. With one partition, both budgets end together.
- **Fix.** The actions of an inbox's backlog only queue in their partitions, as they did with one.
- **Test.** `ActionBurstTest.OverloadOfSeveralPartitionsIsShed`, which failed before. In one run of the tester's script, the clock then fell to 11%, the move waited
  0.3 s, and a bystander's action 1.8 s.
- **Cost.** None measured. An action that follows a large grant runs in its partition's poll, just after the inbox's.
