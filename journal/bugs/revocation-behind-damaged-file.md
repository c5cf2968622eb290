# A truncated increment hid a later revocation

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `restore --at` kept an administrator whom the intact newest file lacked.

**Cause.** The members were read from the last file of the chain, and a chain ends at its first
damaged file.

**Fix.** Every increment has all members, so it needs no chain. `list_chains` keeps the detached
files, and the restore reads the newest intact one.

**Test.** `RestoredAccessTest.KeepsARevocationBehindATruncatedFile`.

**Cost.** None. Bans behind a damaged increment stay unknown until the next full file, since they
need the replay; the restore says so.
