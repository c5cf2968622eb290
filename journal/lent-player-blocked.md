# A player that was lent to a stopped shard got no results

**Found by** the audit, and reproduced by an independent model tester of the known bugs: no result after 40 s.

**Cause.** The log refused `RecordResult` for a lent root, so its actions could not time out.

**Fix.** A loan never contained the input state, so rules version 4 accepts that operation. Each queued action ends with
`RESULT_UNAVAILABLE` after 20 s. A gateway delivers these results even if it lacks the inventory.

**What remains.** The actions can't succeed, and a login waits: the stopped shard may have saved a transaction that spent the money and
took the items. Freeing the loan by a timeout would duplicate them. A logout waits too, since it changes links that are in the loan.
The tester's script expects `ok` from an action that reads the balance, so it still fails.

**Tests.** `OutageTest.ActionsOfALentCharacterTimeOut...`, `LentCharacterTest.ReceivesATimeoutAfterAGatewaySwitch`, and
`KnownDefectLoginWaitsForTheBorrowersShard`.

**Cost.** An action that used to succeed after an outage of over 20 s is now refused.
