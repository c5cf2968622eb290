# What has to wait for a stopped district

**Problem.** The known issues listed several waits for a stopped shard as bugs. Each is examined here by the same test: are there
two runs that the running servers can't tell apart, in which the right answers differ? Then any early answer is wrong in one.

| Operation | The two runs | Verdict |
|---|---|---|
| `query_index` | Just before it stops, the shard confirms a record whose key falls into the page, or does not. Records have no position, so any shard may hold any key. | Waits |
| `list_online_players` | It confirms a logout or a channel membership, or does not. Shard 0 knows neither in time. | Waits |
| `send_channel_message` | The same. The messages could be sent later, but the call returns the number of members, and refuses the whole handler above 2,048. Both depend on the stopped shard. | Waits; `emit_event` to a channel does not |
| `find_nearby` | It confirms a teleport into the radius, or does not. | Waits; see below |
| An action of a lent player | The borrower has saved a payment from it, or a freeze, or has not. Even a chat line reads its name and writes its rate limit, which are in the loan. | Waits, and times out |
| Its logout | The borrower resumes, and a handler reads the copy as online and links it. After a confirmed logout, that read would be wrong, and the link is already decided. | Waits |
| A loan in an outbox for the stopped shard | That shard has imported it, or has not. Sending it elsewhere gives the state two writable copies in the first run. | Waits |
| A commit with one of three voters down and one restarted | The restarted disk is current, or is an older copy that lacks an entry which only it and the stopped voter had. | Waits; see [the rule](raft-verification.md) |
| Staff commands and invokes for running districts | None | [Fixed](bugs/staff-command-behind-stopped-district.md) |

A marker of a clean shutdown does not help the restarted voter, because an older copy of the disk has such a marker too.

## Waiting only for shards that may have sent an object

| Option | Result |
|---|---|
| Skip the shards whose district is over 256 m from the search, since no walker or vehicle can come from them | Built. `fixed/handlers/search_omits_teleported_object.js` and `queries_wait_for_stopped_district.js` then get a search without the prop. Reverted. |
| Also wait if the silent shard's last known outbox had an entry for the area | By reasoning: in both tests, the teleport follows the last message. |
| A sender first needs a permit, which the destination saves, and a search waits only for the holders of permits | Not built. It is correct, but moves the wait: a teleport, a respawn or an `apply` in a running district would then wait for a stopped destination before it is confirmed. |

So either searches wait for every shard, or confirmations of teleports wait for their destination. The second needs a new record,
and a suspension in every path that teleports, including the restore of a loan, which can't be refused.

**Tests** of the answers after the outage: `fixed/handlers/queries_wait_for_stopped_district.js`,
`fixed/replicas/restarted_replica_waits_for_stopped_voter.js`, `LentCharacterTest.LogoutWaitsForTheBorrowersShard` and
`OutageTest.LoanInAnOutboxWaitsForTheLendersFormerShard`.
