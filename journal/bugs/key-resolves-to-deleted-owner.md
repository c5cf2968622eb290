# The history resolved a key to its deleted owner

**Found by.** An independent model tester of the core.

**Symptom.** After a failover to a leader whose clock was 30 s behind, `nimbara history KEY` showed
the former owner.

**Cause.** A key's owners were ordered by wall time.

**Fix.** A new owner's row gets a time above those of the key's earlier rows, which are written in
causal order.

**Test.** `IndexerTest.ResolvesAKeyToItsLastOwnerDespiteClockSkew`.

**Rejected options.** A sequence column needs a migration, and could not order the existing rows
either.

**Cost.** None. Rows that are already in the wrong order stay so.
