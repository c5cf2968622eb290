# Every listed time can be restored

## Problem

The listing, the restore and the pruning each had their own rule for what a time needs. Model testers found six ways in
which they disagreed, and in three of them `verify-backup` passed for a backup that no restore could use.

## Design

| Question | One function | Used by |
|---|---|---|
| Which times does a shard have? | `visit_steps`: each time that its records pass upward | The listing and the cut |
| Which copy of the history does a chain use? | `find_history_chain` | The restore and the pruning |
| Which files are usable? | `read_intact_chains`: it repeats its caller without a damaged or removed file | All three |

The restore computes its cut once, as log indexes. It used to search again in the longer chain that has the history,
where a clock step could give another cut.

A damaged page of the history can make any step of a restore fail, up to the last one. So the restore does not classify
the error: it repeats itself with the next copy, and finally without one. Only errors with a known other cause end it at
once: a signal, the disk, the memory, and a refused change of the shard count.

## Rejected

| Option | Reason |
|---|---|
| Time intervals in the manifest | They would make a refusal fast, but older files would need the scan as a second implementation. |
| An option that skips the history | An operator would need it only at the worst moment. |
| Salvaging the intact pages of a history | SQLite has no library call for it, and an earlier copy with the increments is complete. |

## Pruning and clocks

A chain is obsolete only if it is old by two measures: the wall time, and the sum of the steps between the later files,
each counted as at most a day. With the first alone, one wrong clock on a single machine removed all chains but the
last. A long outage looks the same, so it now delays the pruning. `BackupFileTest.PruningCountsAStepOfEveryClockAsOneDay`
shows it.
