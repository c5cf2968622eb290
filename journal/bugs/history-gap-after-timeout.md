# The history gave up on entries that a replica had

**Found by.** An independent model tester of the known bugs.

**Symptom.** The only replica with the entries was down for 65 s, and the history had a permanent
gap.

**Cause.** The reader skipped to a state after 60 s.

**Fix.** The history skips only when every member lacks the entry, and logs which one it awaits. A
backup keeps the timeout, because waiting would leave all newer records unsaved.

**Test.** `CityFollowerTest.AwaitsTheOnlyReplicaThatMayHaveTheNextEntry`.

**Rejected options.** Filling the gap later would break the causal order of the sequences.

**Cost.** In that situation the console stays behind until the replica returns or is removed.
