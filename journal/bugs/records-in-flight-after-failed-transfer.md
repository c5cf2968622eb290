# A failed leadership transfer paired applied records with the wrong proposals

**Found by** an independent model tester, who followed other testers' leads. A `remove-replica` of the leader started a
transfer to a paused follower, while the other follower synced slowly. For seconds afterwards, a query overtook its
actor's earlier action and a coupon was paid twice, and a new record counted as missing. With four shards, 75 to 117
confirmed payments stayed in their outboxes.

**Cause.** The leader stops its service during a transfer, and starts a new one in the same term if the transfer fails.
The former service's records were still uncommitted then. `RecordProposer`, `QueryService`, `TargetResolver` and
`ImportReceiver` pair applied records with their own proposals by order, so each took those records for its own. The
coordinator, the input router and the waker likewise track only their own proposals. A stage overflow and the end of a
recovery fence restart the service in the same way.

**Fix.** The replica keeps the index and term of its last proposal, and no service starts before that index is applied
(`RecordLog::has_unapplied_proposals`). Raft has the same rule for a new term. Every record that a service sees is then
one of its own, in order.

**Rejected.** An index in each of the four queues. A new service would still decide on a state that lacks records in
flight, and each further component would need the same care.

**Tests.** `SessionTest.ServesAfterFailedTransferOnlyOnceEarlierProposalsAreApplied`. The simulator's faults now include
failed transfers.

**Cost.** After a failed transfer the shard serves again one commit later.
