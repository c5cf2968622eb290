# A replaced replica still counted as its voter

**Found by** an independent model tester of the log. A paused follower was replaced at its host name and then
resumed. With the link between the other two cut, both committed: 116 actions were confirmed and 103 saved.

**Cause.** `classify_replica` trusted a sender's `is_verified` before it compared ids, and each peer
used whichever process had dialled last.

**Fix.** A replica with another id than the membership's is a replacement, whatever it claims. A new id
is recorded in two entries; after the first, neither process completes a verified majority. An accepted
connection that contradicts the membership or an open connection waits until a dial shows which process
has the address.

**Tests.** `RaftIdentityTest.ReplacedProcessAndItsSuccessorNeverBothCompleteQuorums`, the two
displacement tests of `ReplicaPeersTest`, and the simulator's `replaced_processes` mix, in which the
former code violated leader completeness in 10 of 200 seeds.

**Rejected.**
- Only comparing ids: a swap in one entry lets the old and the new quorum be disjoint. Without the
  transition rule, 31 of 1,000 seeds failed.
- Banning a replaced id forever (only reasoned about): an operator who starts a replica before its
  volume is mounted, and then corrects that, would lose the replica.

**Cost.** A replacement votes two commits later, and its peers must be able to dial it. Two processes on
copies of one data directory share an id, so only the address check separates them, and only while all
peers resolve the address alike. Closing that needs incarnations in the membership; it was not built.
