# A resumed session saw its balance go back

**Found by** an independent model tester of the clients. The session's gateway failed together with the disks that a forced recovery lost.

**Cause.** Only that gateway knew in which lineage of the log the client's position was. The recovered log had passed the index and the tick.

**Fix.** Frames tell the term of each shard when it changes, and `activate` returns them. The next gateway ends the session if a recovery after that term has kept fewer
records than the client has seen. A client of 0.5.0 returns no terms, and behaves as before.

**Tests.** `fixed/views/resumed_session_keeps_lost_records`, `ResumedRecoveryTest`.
