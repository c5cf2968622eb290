# The city of an erasure

A line of `erasures.txt` had an id and the checksum of an account. A new world allocates the same ids, and the first user to log in
is often the same person, so the line erased a stranger. Cities that share a backup directory had the same fault.

| Option | Verdict |
|---|---|
| Move the list aside with the history | Not built. It misses the list beside the backups, and the former world's backups still need the lines. |
| The log's id | Not built. Every restore has a new one. |
| A random id in the replicated state | Not built. It needs a new record, and no state of 0.5.0 has one. |
| The character's registration time | Not enough alone. A history with a gap knows only a lower bound, which is 0 after a restore without a history. |
| The wall time of shard 0's first leader (chosen) | Every state of 0.5.0 has it in `leader_starts`, and restores and resharding keep it. |

`leader_starts` has only the latest 256, so from rules version 6 on it keeps the first time at index 0. The first design lacked that,
and an independent model tester erased a new world's user after 260 restarts. In a city that had 256 leaders before, its oldest element is an upper bound, and new lines name no city, like those of
0.5.0. Two further tests cover such lines: an erasure can't precede its city, or the registration of its character. Where the city
is unknown, a line applies, because the data must not return.

What remains: a line without a city still matches a concurrent city's user with the same id and account. A city with 256
leaders under 0.5.0 whose history has lost a registration can't tell its own older lines from an earlier city's, and applies them only to
characters without a key. A random id would close both.
