# Restarts from an old or empty disk

**Problem.** A replica that returns with an older copy of its disk has forgotten votes and
acknowledgements, and can't detect that. Plain Raft then loses committed entries: with the rule
switched off (`vote_while_unverified`), 40 of 1,000 random runs violate safety.

## Options

1. **Incarnation vectors**, the starting design: a majority stores each new incarnation, votes carry
   the known incarnations, and superseded ones are discarded. Only reasoned about. It needs a stored
   vector, a further protocol and an order on incarnations, which an old disk can't supply.
2. **A barrier entry**, chosen. The leader appends a no-op when it sees a new incarnation. The log
   is then the stored record of the restart, and Raft's comparison of logs discards forgotten votes.
   Nothing else is stored, not even the vote. Verification takes under 30 simulated ms at a 1 ms
   round trip.

The starting design also has unverified replicas neither vote nor acknowledge, with an exception for
elections after a whole-shard restart. That is not enough: the new leader must commit with unverified
followers too. So they always answer, and one quorum rule for elections, commits and check-quorum
weighs the answers.

## Replacing an empty disk

- **Remove the old id, then add the new one.** Only reasoned about, and rejected twice. It passes
  through two voters, where "one more than a majority" is capped and an old disk can lose data. And
  it deadlocks: if the leader dies before the removal and restarts, it is unverified and needs a
  vote from an id that no longer exists.
- **Add, then remove.** Four voters with one dead have the same deadlock.
- **Count quorums by address**, chosen. An empty disk is the oldest possible copy, so it may complete
  a quorum of all voters, once. Without that clause, 310 of 1,000 random runs make no progress after
  healing.

The weakness of two voters remained until [two-voter-old-disk.md](bugs/two-voter-old-disk.md).

## Non-voters must be able to campaign

Found by reasoning: after a whole-shard restart, the voter with an uncommitted promotion needs the
promoted replica's vote, which refuses if it alone has an entry of a later term. Nobody can win. A
non-voter therefore campaigns after four timeouts. A scripted test deadlocks without this; 1,000
random runs never reach the state.

## Simulation

100,100 seeds of independent faults, with 3 and 5 voters, gave no violation of safety or progress.
They held 39.9M committed entries, 1.36M terms, 3.6M crashes, 260,000 old disks, 239,000 empty disks,
42,000 removals and 569,000 snapshot installs, and took 10 minutes on 7 cores. 8,000 further seeds
with forgotten votes gave none either. This is evidence, not a proof.

Runs of 1,000 in which a defect was detected:

| Defect | Independent faults | With forgotten votes | Scripted test |
|---|---|---|---|
| `commit_before_replication` | 1,000 | not run | caught |
| `acknowledge_before_sync` | 821 | not run | caught |
| `vote_while_unverified` | 40 | not run | caught |
| `commit_old_term_by_counting` | 0 | not run | caught (figure 8) |
| An unverified acknowledgement counts fully | 0 | 379 | caught |
| The barrier is the last existing entry, not a new one | 0 | 415 | caught |

## Wrong guesses

- Independent random faults were expected to cover the rule. The last two rows show that they do
  not, so the simulator got sequences that make a replica forget a vote.
- The first scripted test of a forgotten vote passed with the barrier broken: it replayed the wrong
  request. Only breaking the code showed that.
- The first progress check allowed a fixed 30 s after healing, and 40 of 21,000 seeds failed it. They
  were draining long backlogs through tiny windows under reordering; the 18 that were rerun with
  300 s all converged. The check now adds 200 ms per entry of backlog, and three of those seeds are
  regression tests. [independent-audit.md](independent-audit.md) tightened that allowance.
