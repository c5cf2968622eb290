# Fast elections without needless ones

**Problem.** Writes must resume 250 ms after the leader is killed and 750 ms after it is paused or
partitioned, while a 100 ms scheduling delay causes no election. Both followers see a reset at the
same instant, which is the worst case for Raft's randomized timers.

All times are simulated (`tests/raft/election_test.cpp`: round trip 1.5 to 3.5 ms, syncs 1 to 2 ms,
200 seeds, 3 voters unless stated). Each row removes one mechanism and keeps the others.

| Mechanism | With it (median, maximum) | Without it |
|---|---|---|
| Tie-break between simultaneous pre-votes, leader killed | 13, 16 ms | 414, 1,287 ms |
| The same, leader paused | 400, 509 ms | 408, 962 ms |
| Resignation message, leader sends but can't receive | 377, 410 ms | 768, 1,282 ms |
| No round-trip samples from heartbeats that waited out a pause; leader paused 100 ms after a follower's 10 s pause (one run) | under 750 ms | 2,968 ms |
| A pause counts as at most 100 ms; all replicas paused for 10 s (one run) | no election | an election |
| Early retry after a forced split vote, 5 voters (one run) | under 250 ms | 379 ms |

## Options only reasoned about

- **A random delay after a reset.** It must be several times the round trip plus a sync to separate
  the candidates, and still sometimes fails. The tie-break costs no time.
- **A tie-break in every attempt.** A preferred replica that sends but can't receive would make the
  others concede forever. So only a term's first attempt has it.
- **Vote requests in parallel with the candidate's sync.** It saves one sync of about 13 ms in total.
  Not worth a second ordering rule.

## Wrong guesses

- The tie-break first applied once per lost leader, and a linear backoff was expected to handle slow
  networks. One seed passed. With 50 seeds, a 0.8 s round trip and syncs of 0.5 to 1 s, 4 had no
  leader after 30 s. The likely cause is that the window for a split (half a round trip plus a sync)
  is wider than the jitter. Applying the tie-break once per term fixed all 4.
- 200 seeds suggested that the tie-break prevents every split. With 5 voters it does not: the second
  best replica can collect two pre-votes before it hears the best. One of 3,000 seeds took 788 ms.
  With the early retry the maximum of those seeds is 484 ms, and 514 ms over all fault kinds.

## A shorter timeout

**Problem.** A paused leader must stall players for less than 400 ms, and the timeout alone took 350 to 490.

**Design.** A follower's first timeout follows the longest recent gap between its leader's messages, down to
255 ms, and has no random factor, because the tie-break already separates the candidates. It never exceeds
the former timeout, which returns for 10 minutes after a false suspicion. The simulated failover fell from
400 to 265 ms (median), and from 509 to 271 (maximum). Check-quorum keeps the full timeout, so a leader that
sends but can't receive still takes 377 ms.

**Where the time goes.** Two festival runs on a loaded machine, so only a hint:

| Part of a pause's or partition's stall | Time |
|---|---|
| The old leader's last record to the new leader's first (first run) | 287, 315, 340 ms; 53 after a kill |
| From then until all 8 nodes have written | 2 to 7 ms |
| The wait for the slots before and after, the commit and the frames | about 100 ms |
| Longest stall | 384, 443, 462, 603, 739, 1,156 ms; 134 and 154 after a kill |

The least possible stall is therefore the timeout plus about 110 ms, or 365 ms. The three longest were not
explained. In the longest, inputs from just after the election reached their nodes 1.15 s later, while the
log and most frames ran on. A third loaded run showed the same for 1.6 s.

**By itself**, before the feed resumed by index, on an idle 8-vCPU cloud VM with seeds 201 to 203. Longest
stall in ms:

| | First pause | Partition | Second pause | Kill |
|---|---|---|---|---|
| Before | 1,222, 757, 944 | 950, 761, 850 | 1,008, 796, 871 | 323, 210, 439 |
| After | 847, 602, 578 | 692, 654, 798 | 718, 715, 894 | 424, 405, 464 |

**Three designs**, with the resumed feed, on such VMs. Each run has two pauses, a partition and a kill, and
none had a further election. The second was run alternately with each of the others.

| Timeout | Runs | Pause or partition: least, median, longest stall | Kill |
|---|---|---|---|
| 130 ms plus twice the gap, at least 255 (9e01404) | 3 | 436, 480, 586 ms | 104 to 200 ms |
| **Three times the gap, at least 255** (e3cc2bd) | 6 | 362, 433, 561 ms | 86 to 211 ms |
| Three times the gap, at least 150 (8924bee) | 3 | 213, 274, 314 ms | 115 to 162 ms |

Only the last meets the goal of 400 ms. It was reverted because 150 ms is below TCP's retransmission timeout
and below the 250 ms that a checkpoint may stall, and no 30-minute run has shown it free of needless
elections. With it, 2 of 40 seeds also failed the slow leader's tests with loss. The goal is missed.

**Wrong guesses.** The first formula added the round trip's deviation, a constant and twice the gap, and so
counted jitter twice. And a falsely suspected leader did not know of its own pause, so it repeated the
mistake as a follower; it now counts that pause as a gap.

**Transfers.** The order to campaign follows the last entry instead of waiting for its acknowledgement.
That saves 1 ms in the simulation above, and one round trip of a slow leader.
