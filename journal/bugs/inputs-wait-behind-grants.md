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
- **Cost.** One receipt for each 16 KiB or more of grants. A grant above 128 KiB waits for a round trip after that part.
  Peer protocol 5 has `grant_receipt`.

## Regression: slow nodes replaced each other

- **Found by** an independent model tester of the fix.
- **Symptom.** Two of four nodes received 800 kB/s. After a third failed, there were 28 takeovers in 35 s, and players waited 33 s.
- **Cause.** The successor's choice ignored the slow links, and a replaced node rejoined as the lightest. A node was also replaced shortly
  before its grant ended, and one that had got no grant counted as fast.
- **Fix.** A takeover prefers nodes without a slow link. A node is replaced only if the rest of its grant would take 2.5 s, and only
  while at most two nodes have had a slow link within a minute.
- **Tests.** `fixed/nodes/two_slow_nodes_exchange_takeovers.js`, `LongWorkTest.SlowLinksOfAllNodesCauseAtMostTwoReplacements`.
- **Cost.** From the third slow link on, a node receives its whole grant, however long that takes.

## Players and targets waited behind earlier grants

- **Symptom.** After both fixes, the first script waited 5.1 to 9.0 s in 4 of 8 runs on busy CPUs, and over 10 s with 6 MB. The second waited up to 8.3 s.
  Their tests [had been weakened](../weakened-checks.md) instead.
- **Causes.** There were three.
  1. A player overtook only the groups of its own record, and successors that had just joined had megabytes of earlier handoffs queued.
  2. In the second script, each action needs a sign with one of the highest ids, which was sent last. Three runs waited 3.9, 4.3 and 5.4 s, and 3,000 signs
     take 3.9 s at 800 kB/s.
  3. A shaper passes a burst at once. One receipt then showed a rate far above the link's, and the window let hundreds of kilobytes into the buffers.
- **Fix.** Online players, and after them the targets of `TargetRequest`s, overtake every unsent group. `Attach` reports each such root with its grant index, so a new
  leader repeats none. A receipt enlarges the window by at most the bytes that it confirms.
- **First version.** It had only the overtaking. With 6 MB, 11 runs waited 1.0 to 6.3 s, most of them over 2.6 s. A trace of the proxy's reads showed the third cause.
  With the bounded growth, 12 runs waited 0.6 to 1.5 s, at a load of 3 per CPU. Five runs of the second script waited at most 1.5 s, already with the first version.
- **Tests.** `LongWorkTest.PlayersOfATakeoverDoNotWaitForEarlierHandoffs`, `NewLeaderRepeatsExactlyTheUnsentGroupsOfSeveralRecords` and
  `ActionDoesNotWaitForTheGrantsAheadOfItsTarget` failed before. `fixed/nodes/takeover_waits_behind_earlier_grants.js` has both sizes, and
  `two_slow_nodes_exchange_takeovers.js` has its limit of 5 s again.
- **Cost.** The window at most doubles per round trip, so a grant of 6 MB needs about six. The leader keeps a hash set of the unsent roots. A message to a
  player, such as a payment, is still delivered only when its node's queue is empty.
- **Large objects last.** An independent model tester found that a slow successor stays if its grant's large objects come last, because the remaining time is extrapolated by
  the number of objects. An action on the last one waited 16 s. It now overtakes, and waited 1.1 s in one run. The estimate is unchanged.
