# Staff confirm a return, and the history states only facts

## Problem

A return decided by itself what had been repaid, which contents of a bag were the victim's, and whose
units a withdrawal from a stash had taken. The log has none of those facts. Each fix added a rule, and each
rule had a counterexample: release 0.4.0 had 1,519 lines in eight inference modules, and four open reproductions.
`bugs/return-takes-from-repaid-victim.md` has two cases with the same entries and opposite right outcomes.

Plain use was wrong too. A and B each store 2 coffees, a thief takes 2, and A takes 2. The oldest deposit went
first, so the thief had "A's" units, B's history blamed A, and its return took A's coffees.

## Options

| Option | Result |
|---|---|
| More rules | No rule separates cases with equal entries |
| Lots or unit ids in the log | They identify units, but can't tell a repayment from a gift, and enlarge every transfer. Not built. |
| **A preview of facts, and a confirmation** | Staff can err, but the system does exactly what they saw |

The invariant: a return moves exactly the confirmed goods from the holder shown, or nothing, and the returns of a
transfer stay within what it moved. Three checks cover its three intervals.

| Interval | Check | Planted bug |
|---|---|---|
| From the transfer to the preview | Deliveries with the transfer's mark are subtracted from its goods | `return_repeats_contents` |
| From the preview to the request | An entry after `as_of_sequence` that involves the goods gives status 409 | `return_ignores_changed_bag` |
| From the request to the command's transaction | The rule refuses unless every listed content is there | `return_moves_incomplete_bag` |

The design assumed that the third check existed. It covered only the holder and the quantity, so a bag
that lost a content in that interval arrived without it, with the result `OK`.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What bounds the returns of a bag? | A count for each content's id: a merge deletes the id | A count for each type, and one for cash |
| Which contents move with a bag? | All of a lost type: a later holder's equal units would move by default | Those with recorded ids. A stack that was split inside the bag needs a second return. |
| What does a bag lack? | A comparison of ids, the first version: it called units missing that had only been split | A comparison of the sums of each type |
| Who sees a withdrawal? | An index row for each depositor: a public stash would write thousands for each entry | The query merges the withdrawals of the player's stashes. A filter hides those of a busy one. |
| Which entries outdate a preview of cash? | All of the holder's: a busy shop could never be confirmed | The player's receipts, and the entries of a shared stash |
| Several holders in one dialog | Each return would outdate the next one's preview | One holder for each confirmation |
| Whose units does a return from a stash take? | Naming a depositor in the command | Nobody's. It counts as the recipient's withdrawal, so the command needed no new field. |

The queue trace stays as a suggestion, without its recursion into other returns and deposits. Its first order put
traced units first. `return_takes_other_goods.js --stack` then offered a bystander's pizza ahead of the thief's four, so the
receiving stack is now first.

## Totals

The history's money supply was 0 where three new characters had 1,500. Only operations made entries, and the
log itself creates objects in three other records: the initial world, a definition's new placements and a
registration. All three now make a `transfer.create`.

A split was a `create` of nothing, and a merge a `delete` of nothing. Omitting those rows would have been simplest, but
backups save each entry's sequence by its ordinal in its record, and a restore waits for every saved row. So the rows
stay, as `transfer.split` and `transfer.merge`. For the same reason, a restore omits the new creations where an older
history had no sequence for them; otherwise it would renumber every later entry.

## Test

`tests/console/return_property_test.cpp` runs the game's rules, the state machine, the history and the planner in one thread,
so it chooses every interleaving. Its expectation is the preview's text, which is what staff see.
`history_totals_test.cpp` compares the totals after the same workload.

One version of the workload missed `return_repeats_contents` in all of its four seeds, because it rarely returned one bag's
transfer twice. Its moderator now continues with the rest of a transfer, and new bags have cash. Of 20 seeds with
1,500 steps each, 10 find that bug, 9 find `return_ignores_changed_bag`, and 7 find `return_moves_incomplete_bag`.
Without a planted bug, 40 seeds pass.

## Independent test

The property test always named a transfer. Both wrong results were in the return by `item`.

| Attempt, on real processes | Result |
|---|---|
| The holder changes a bag while its confirmed return by `item` waits for a killed node | **Wrong.** An added ring moved too, and an emptied bag arrived with `OK`. The command had no list of contents, so the third check was skipped. It now has one. |
| A return by `item` from a shared stash, of a bag with a roommate's cash or of a renamed item | **Wrong.** It needed no confirmation, because only the totals of the item's present name counted. Any other user of the stash now counts. |
| A thief moves its cash into its own wallet | Refused with `UNKNOWN_TARGET`; open as `cash_in_wallet_cannot_be_returned.js` |
| The two depositors and the thief across a district border; deposits and withdrawals by message | Held |
| A recipient without a free slot; a quantity of 0, or above the stack's | Held: refused, and the transfer stays unreturned |
| The money supply on 1, 2 and 4 shards after deleted containers, refused messages, an allowlisted account, and an `apply` while the console is down | Held. A `restore` left it unchanged. |
| `returns_move_confirmed_goods.js` on 1, 2 and 4 shards: random returns by transfer, with kills of the console, a node and a leader | Held |

That script's first workload missed `return_ignores_changed_bag` in three seeds, because its random changes rarely touched only the previewed bag.
It now burns that bag's cash in some rounds, and finds the bug.

## Shared stacks

A model that played staff in release 0.6.0 found two previews that led to a bystander's goods.

| Case | Cause | Fix |
|---|---|---|
| A bystander stores 5, and the thief stores the stolen 4 and takes 4. The locker came first, with 4 filled in. | The queue gave the thief the bystander's older units. | `DepositOrder` replays the stack, and a player withdraws its own deposits first. All traces still share one order. |
| Staff return 4 from a stash, and the thief then takes another player's 3. The totals blamed the recipient. | The return counted as the recipient's withdrawal, so the thief kept its deposit. | The return cancels the deposit of those whom the trace names, then that of the transfer's receiver. Schema 6 replays the totals of a history that has such a return. |

The order alone fixed only a single stack: a thief may take equal units from another stack, and a third player's withdrawal has no
owner at all. So the suggestion also ends at the stash's units less the uninvolved players' net deposits, which are facts. That limit
alone was not enough either: if the thief stores first and the bystander takes its own units back, the queue blamed the bystander.

Rejected: a column for what staff have removed, because every reader computes a net deposit and would have had to subtract it. A return
without a transfer names no depositor, so it counts as what its recipient got from staff.
