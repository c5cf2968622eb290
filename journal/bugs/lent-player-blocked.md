# A player that was lent to a stopped shard got no results

**Found by** the audit, and reproduced by an independent model tester of the known bugs: no result after 40 s.

**Cause.** The log refused `RecordResult` for a lent root, so its actions could not time out.

**Fix.** A loan never contained the input state, so rules version 4 accepts that operation. Each queued action ends with
`RESULT_UNAVAILABLE` after 20 s. A gateway delivers these results even if it lacks the inventory.

**Logins.** The log also accepts a login of a lent character. After 2 s the gateway no longer waits for the inventory, and after 1 s
the node no longer waits for the restore. The client gets `is_incomplete`, which clients of 0.3.0 know; without a `private_change`
they would show a complete, empty inventory. The login's handlers run after the restore, before its first action.

**What remains.** The actions can't succeed: the stopped shard may have saved a transaction that spent the money and
took the items. Freeing the loan by a timeout would duplicate them. A logout waits, since it changes links that are in the loan, and
the borrower may have linked the character. With login handlers a second login waits, because the saved state represents only one
whose handlers are pending. The tester's script expects `ok` from an action that reads the balance, so it was replaced.

**Tests.** `OutageTest.ActionsOfALentCharacterTimeOut...`, `LentCharacterTest`, including `LogoutWaitsForTheBorrowersShard`,
`fixed/districts/lent_player_blocked.js`, and `open/second_login_waits_for_loan.js`.

**Cost.** An action that used to succeed after an outage of over 20 s is now refused. A player can move before its `on_login` has run.
