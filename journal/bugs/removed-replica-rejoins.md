# A replica that was removed during its catch-up rejoined

**Found by** an independent model tester of the log. `remove-replica` succeeded, and the replica was a voter
15 s later.

**Cause.** An unverified new replica repeats its join request, and the leader did not remember removals.

**Fix.** The membership keeps the latest 256 removed ids. The leader refuses them, and the replica logs why.

**Test.** `RaftIdentityTest.ReplicaThatIsRemovedDuringItsCatchUpRejoinsOnlyWithANewDisk`.

**Rejected.** Ending the requests at the first contact with a leader: the addition may be lost with that
leader, and a restart would repeat them.

**Cost.** Up to 2 KiB per membership entry.
